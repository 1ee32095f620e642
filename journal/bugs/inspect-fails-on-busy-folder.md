# `inspect` failed now and then on a busy folder

**Found by** a model-made test of cases that other projects have met.

**How it showed.** 3% of runs could not open a log file.

**Cause.** The node removed it between the listing and the reading.

**Fix.** `inspect` begins again if the list has changed, up to 20 times.

**Test.** `tests/bugs/field/inspect-fails-on-busy-folder.py`, which meets the race only by chance.

**Cost.** None.
