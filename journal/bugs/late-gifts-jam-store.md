# A backlog of resent gifts jammed the result store

- **Found by** a model-made test of votes and gifts.
- **Showed:** of a million gifts resent after their IDs had expired, most got `retry` without end, and the node's shards created no battle.
- **Cause:** the edge started all its searches at once, each with 3 s to live. The store worked them off in order, so every answer came too late, and a create waited in the same queue.
- **Fix:** an edge has one long search open for each shard, and the others wait there without a deadline. The store takes long searches in turns with its other jobs, and drops one that has waited for 2 s.
- **Test:** `GiftLedgers.ABacklogOfLongSearchesIsAnsweredAndHoldsUpNoNewBattle`.
- **Cost:** a round trip between two searches of one edge and shard.

The script that showed this sometimes times out with `CONTROL=1` on a busy machine. That is its own deadlock: it sends 90 batches without reading, and their 720 KB of answers can reach the limit at which the edge stops reading.
With 150 batches it stuck in the same call, with 129 KB unread at the client and 263 KB unsent at the edge, and had all its answers 0.25 s after it began to read. The protocol's section on bulk votes now points to that limit.
