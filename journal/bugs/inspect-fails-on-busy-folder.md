# `inspect` failed now and then on a busy folder

**Found by** a model-made test of cases that other projects have met.

**How it showed.** 3% of runs could not open a log file.

**Cause.** The node removed it between the listing and the reading.

**Fix.** `inspect` opens all files before it reads one. Beginning again whenever the list had changed came first, and ran out of its 20 tries in 2 of 5 runs on a busy machine.

**Test.** `tests/bugs/field/inspect-fails-on-busy-folder.py`, which meets the race only by chance.

**Cost.** None.
