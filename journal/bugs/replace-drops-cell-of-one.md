# `--replace` moved a cell away from its data

- **Found by** a model-made test of the operator's tools.
- **Showed:** with cells of one, a replaced machine's member started empty, `status` said to run `found`, and every result was unknown.
- **Cause:** `--replace` did not look at cells, and `status` gave a new cell and an emptied one the same advice.
- **Fix:** an edit that moves most of a cell is refused without `--carry-folders`. `status` says that `found` starts a cell with no data. `--remove` says what a cell takes with it. The draft that a save writes is no longer called `fleet.toml.new`, which destroyed an operator's file of that name. Two edits in a row can still move a majority: the file does not know whether the first newcomer has caught up, so the command says to wait.
- **Test:** `FleetCommand.MostMembersOfACellMoveOnlyWithTheirFolders` and `ItSaysWhatARemovedCellTakesWithItAndSparesTheOperatorsDraft`.
- **Cost:** a script that replaces a cell of one needs the new flag.
