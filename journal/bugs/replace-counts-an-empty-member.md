# `--replace` took an empty member for one that had caught up

- **Found by** a model-made test of the operator's tools.
- **Showed:** one member's disk was full, a second came back empty, and the third went down. `--replace` of the third exited 0, and a battle with 16,000 counted points ended `lost`.
- **Cause:** while a cell had no leader, every member with an epoch counted as having its data. An empty member gets the epoch first.
- **Fix:** each log reports whether its disk has ever had a vote. Only such members count, and none does if their epochs differ.
- **Test:** `CellView.WhileACellWaitsOnlyDisksThatHaveHadAVoteKeepItsData`.
- **Cost:** a waiting cell of 0.9.0 cannot say so, and needs `--unchecked`.
