# A dropped result went from 404 back to 200

- **Found by** a model-made test of results on real processes (the first two ways), and a model-made reading (the third).
- **Showed:** one member kept a result that the others had dropped. Reads then gave either answer, and a member that restarted copied it back as if from a gap.
  1. It was down for 40 s, and so stored the result later than the others.
  2. It was cut off, and heard of the drop while its other shards still had the battles in memory. It spared them for another `keep_results_days`.
  3. It spared a result that waited for the webhook, which took it before the others' drop.
- **Cause:** each member has its own `kept_from` for a row, and a search took any one member's word for a result that was not due by that.
- **Fix:** a result is due once its battle's last change is, which is the same on every member, and then it takes a majority. Sparing lasts an hour, or until the next drop while a shard has no leader on that member, so a mistake ends by itself.
  When the webhook takes a retired result, every member keeps it from that entry's time, so it does not matter who has spared it.
- **Rejected:** not copying a result whose battle's last change is due. A leader's slow clock would then lose results. And no drop without a leader, since a full disk may need the drop to get one.
- **Tests:** `Results.OneThatAMemberStoredLateDoesNotComeBackAfterItsDrop`, `GiftLedgers.AMemberWithStaleShardsBringsNoDroppedResultBack` and `BrieflyKept.AResultThatTheWebhookTakesAsItIsDroppedIsKeptByAll`. Each fails without its part of the fix.
- **Cost:** a result that the webhook takes late is written again, and kept longer by that delay. One that waits past its time is written each hour. One that a slow clock has stamped needs a majority of stores early.
- **A fourth way** has [its own fix](restart-brings-a-result-back.md), and a fifth is open.
