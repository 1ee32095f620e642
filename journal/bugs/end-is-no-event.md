# An `end` after the close was missing from the events

- **Found by** a model-made test of matches, on real processes.
- **Showed:** a call cut a result short by an hour, and the events had no `end`.
- **Cause:** a call was listed only if the battle's version had risen.
- **Fix:** the code that runs a command says whether it has changed anything. A model-made review found that a full list would also drop the close, so it now takes the first event of each kind.
- **Tests:** `Match.ItsHistoryHasAnEndAfterTheCloseAndTellsABanThatFailedApart` and `Match.AFullHistoryStillGetsTheClose`. Each was later seen to fail with the fix taken out.
- **Cost:** it applies from format 10.
