# A restored tally did not always say so

- **Found by** a model-made test of the fix for restores, on real processes.
- **Showed:** both cells were restored, and the result was `exact` without a counted gift. It took a restart of the tally before the stage was up, or one tally member without a backup. After the first repair, a second restore of the stage did it too.
- **Cause:** the sign of the backup was in the memory of the processes that had started on copies.
- **Fix:** the election's opening entry has it, and the lane keeps it until each shard has heard it. See [the decision](../signs-of-a-restore.md#both-cells).
- **Tests:** `Restore.OfBothCellsShowsThoughTheTallyRestartsBeforeTheStageIsUp`, `.OfBothCellsShowsThoughTheStageIsRestoredOnceMore` and `RestoreOfMost.*`.
