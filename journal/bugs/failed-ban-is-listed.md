# A ban that failed was in the events

- **Found by** a model-made test of matches, on real processes.
- **Showed:** a ban that was answered 503 was listed, and listed again when its repeat succeeded.
- **Cause:** the edge's stopgap, which keeps the viewer out of this battle meanwhile, was described like any ban.
- **Fix:** it is listed as `banned_here`. At first it had no event, [which hid it](working-ban-is-no-event.md).
- **Tests:** `Match.ItsHistoryHasAnEndAfterTheCloseAndTellsABanThatFailedApart`. Each was later seen to fail with the fix taken out.
- **Cost:** it applies from format 10.
