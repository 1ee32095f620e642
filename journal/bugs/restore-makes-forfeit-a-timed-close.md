# After a stage's restore, a forfeit read as a timed close

- **Found by** a model-made test of backups, on real processes.
- **Showed:** the record had the host with 10 points of 1,010 win by the clock.
- **Cause:** that of [restore-zeroes-unheard-voters](restore-zeroes-unheard-voters.md).
- **Fix:** the same. At first the forfeit itself stayed forgotten, and a battle that had been taken down showed its result again. The lanes' seal now keeps both.
- **Tests:** `Restored.ACloseThatIsLearntFromTheLanesClaimsNoReasonAndNoCountOfVoters`, `Restored.AForfeitIsLearntFromTheLanes` and `Restored.ATakeDownIsLearntFromTheLanes`. Each was later seen to fail with the fix taken out.
- **Cost:** two bytes in each seal of format 10.
