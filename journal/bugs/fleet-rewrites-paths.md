# `duelcast fleet` rewrote paths

**Found by** a model-made test of the operator's tools.

**How it showed.** `../ssl/node.crt` became a path on the operator's own machine, and every node refused the file.

**Cause.** The writer guessed from the resolved path how it had been written.

**Fix.** The reader keeps each spelling.

**Test.** `FleetCommand.PathsStayAsTheyWereWritten`.

**Cost.** None.
