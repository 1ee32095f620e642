# One cut link stopped a shard's gift lists

- **Found by** a model-made test of storage.
- **Showed:** with the path between a shard's leader and a lane's leader cut, the finals were exact and their lists 503.
- **Cause:** only the lane's leader was asked, and only it answered.
- **Fix:** any member of the lane that has the seal answers, and the shard's leader asks them in turn.
- **Test:** `GiftLedgers.AreListedThoughTheLeaderIsCutFromALanesLeader`.
- **Cost:** none.
