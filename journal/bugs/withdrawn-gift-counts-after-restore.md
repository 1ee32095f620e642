# A withdrawn gift counted after a tally's restore

- **Found by** a model-made test of clients, on real processes.
- **Showed:** a gift was refunded, the tally was restored, and a late copy of the gift changed the winner of an `exact` result.
- **Cause:** the stage notices a lane that has gone back by its points, and a withdrawal changes none.
- **Fix:** the stage commits each lane's count of withdrawals before the platform is told. See [the decision](../signs-of-a-restore.md).
- **Tests:** `EachRestore.LetsNoWithdrawnGiftCountInAnExactResult` and `.TakesNoLaterWithdrawalForAForgottenOne` each failed in three of six cases without the fix.
- **Cost:** a withdrawal waits for a commit of the stage, as a vote does.
