# Finals were dropped before the webhook had taken them

- **Found by** a model-made test of the core.
- **Showed:** a final waited for a failing webhook, `keep_results_days` was lowered, and it was never posted.
- **Cause:** pruning did not look at the finals that wait, of which the log has only IDs.
- **Fix:** such a result is spared. [A later fix](dropped-result-comes-back.md) changed for how long.
- **Test:** `Results.AResultIsKeptUntilTheWebhookHasTakenIt`. It replaces a test that demanded the loss.
- **Cost:** a failing webhook keeps up to 100,000 results a shard on the disks.
