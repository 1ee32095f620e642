# After a stage's restore, a forfeit read as a timed close

- **Found by** a model-made test of backups, on real processes.
- **Showed:** the record had the host with 10 points of 1,010 win by the clock.
- **Cause:** that of [restore-zeroes-unheard-voters](restore-zeroes-unheard-voters.md).
- **Fix:** the same. The forfeit itself stays forgotten, and its repeat is a `conflict`. Only the lanes' seal could keep it, which was left as it is.
- **Tests:** `Restored.ACloseThatIsLearntFromTheLanesClaimsNoReasonAndNoCountOfVoters`.
- **Cost:** nothing more.
