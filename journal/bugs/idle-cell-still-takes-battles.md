# A draining tally cell was called idle while it still took battles

- **Found by** a model-made test of the operator's tools.
- **Showed:** `status` said that the cell may be removed, and `--remove` agreed. Battles that were created before the new file arrived lost their gift lists.
- **Cause:** a stage member of another release was taken to have the file that drains the cell, since its digest cannot be compared. And a stage uses a draining tally cell if its region has no other.
- **Fix:** both now keep the cell from counting as idle.
- **Test:** `CellView.ADrainingTallyCellIsNotIdleWhileAStageMayGiveItBattles`.
- **Cost:** no cell is removed in the middle of an upgrade, but with `--unchecked`.
