# One passing read error stopped a stage cell of one until a restart

- **Found by** a model-made test of storage.
- **Showed:** after one read of `results.sqlite` had failed, no battle could be created, and `status` called a sound file damaged.
- **Cause:** SQLite reports a failed read as damage, and only another member's copy ended that state.
- **Fix:** a file that cannot be replaced is scrubbed without a pause, and is sound again after one whole pass without a sign of damage.
- **Found by its test:** members that met errors at the same moment set their files aside on each other's old news. A peer now stands in only with news from after it heard of the damage, so the last file always stays.
- **A sibling:** the scrub read only the first page of a gift list. It now reads all, within the same budget.
- **Tests:** `DamagedStores.FilesThatWereUnreadableForAWhileAreSoundAgainWithoutARestart`, `DamagedStores.TheScrubMendsALaterPageOfGiftsThatNobodyReads` and `FiveResults.TheScrubGoesOnWhereItLeftALongLedger`.
- **Cost:** a file with lasting damage and no whole peer is read up to the damage every 5 s. A pass takes longer with long gift lists.
