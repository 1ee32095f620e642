# After a stage's restore, a final claimed that no voter was unheard

- **Found by** a model-made test of backups, on real processes.
- **Showed:** a result with 5 unheard voters was posted again with 0.
- **Cause:** a close that was learnt from the lanes ran as a timed close, and counted the backup's roster.
- **Fix:** such a close has no count of voters, and its event is `close_recovered`. A start that is learnt from the lanes had no event at all, and now has one.
- **Tests:** `Restored.ACloseThatIsLearntFromTheLanesClaimsNoReasonAndNoCountOfVoters` and `OldFiles.AStartThatIsLearntFromTheLanesIsListed`. Each was later seen to fail with the fix taken out.
- **Cost:** a flag in a step and a kind of event, in format 10.
