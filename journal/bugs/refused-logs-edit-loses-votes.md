# A stage node that restarted on a refused file gave battles lanes that do not exist

**Found by** a model-made test of the operator's tools.

**How it showed.** A tally cell's `logs` was edited from 3 to 6, which running nodes refuse. A stage node restarted on that file, and 31 of 160 gifts for its new battles were never answered.

**Cause.** It took the number of lanes from its file.

**Fix.** It takes it from the news of the cell's own members, with the epoch.

**Test.** `LaneChoice.PicksOnlyLanesThatExistWhateverItsFileSays`.

**Cost.** None.
