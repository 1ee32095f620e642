# After a change of addresses, a machine's own backup was refused

- **Found by** a model-made test of [the fix for unchecked carries](unchecked-carry.md), which caused it.
- **Showed:** all of a cell's machines got new addresses, and one was restored from its earlier backup. Its members refused to start. Nothing was lost.
- **Cause:** the restored folder is a copy, and its old logs say that most members have moved. A member judged that before it heard the others.
- **Fix:** it starts, but neither stands nor votes while its log says so. A leader that was elected without it brings it up to date, as it would an empty disk. It is still refused if the fleet file calls it carried, or if its cell is too small for such a leader.
- **Tests:** `tests/bugs/operator/own-backup-after-new-addresses.py` failed before. `Moves.CopiesElectNobodyUntilEachIsReleased` fails without the bar.
- **Still open:** a cell that restarts whole needs that member's vote, and waits. It cannot simply vote without standing, since a member that stayed would then be elected by two unreleased copies. `Moves.ACellThatRestartsWholeGoesOnWithAnEarlierBackup` is expected to fail.
