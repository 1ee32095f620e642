# Edges ignored changes after a stage's log had gone back

**Found by** a model-made review.

**How it showed.** After a restore or `--accept-loss`, a removal got a version that running edges had seen already.

**Cause.** Copies were ordered by version alone.

**Fix.** They are ordered by the stage's wall time at the last change, and then by version. An edge keeps its copy from the lost history until the battle next changes.

**Test.** `Commands.AWatcherHearsOfChangesAfterTheLogHasGoneBack`.

**Cost.** One field in a battle, in format 5.
