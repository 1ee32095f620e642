# A kept result's gifts were `unavailable` at a leader that had dropped it alone

- **Found by** a model-made test of [the fix](dropped-result-comes-back.md) that caused it, on real processes.
- **Showed:** the webhook takes a final 12 hours late while the shard's preferred leader is stopped, and that one catches up by a snapshot. After the result's first time it read 200, but its list and a resent gift were `unavailable`.
- **Cause:** only members that apply the webhook's entry keep the result longer. A search takes it from the others, but gifts were read only beside the leader's own result.
- **Fix:** a leader that lacks the result copies the ledger from another member when it is asked, and reads it once it is whole.
- **Rejected:** keeping late takes in the shard's state, which would grow with each for `keep_results_days`.
- **Test:** `DamagedStores.ALeaderThatHasDroppedAResultAloneStillListsItsGifts`, which fails without the fix.
- **Cost:** the first read waits for the copy, which then stays for `keep_results_days`. In the added time, such a result is on one member fewer.
