# A result was exact though both its cells came from backups

- **Found by** `EachRestore.LeavesNoGiftOutOfAnExactResult/5`, when it was first written.
- **Showed:** a gift was counted after the backups, stage and tally were both restored, and the `exact` result lacked it.
- **Cause:** each cell asks the other what it may have forgotten, and neither said that it came from a backup.
- **Fix:** a lane says so, and the result is `forced` if the stage does too. See [the decision](../signs-of-a-restore.md).
- **Tests:** that test.
