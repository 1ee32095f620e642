# A pod's mixer counted on all its node's cores

**Found by** a model-made check of what the product assumes of other programs.

**How it showed.** With `--cores 1` and four in sight, it reported 0.25 to 0.34 of its load.

**Cause.** `--cores` only decided how many nodes there were.

**Fix.** Nodes inherit it, and count on no more.

**Test.** `UsableCores.AreNoMoreThanTheMachineWasGiven`.
