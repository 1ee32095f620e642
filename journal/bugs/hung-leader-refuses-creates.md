# A leader with a hung disk kept its shards

- **Found by** a model-made test of storage.
- **Showed:** every create and every read of a retired battle was 503, while `status` exited 0.
- **Cause:** nothing that the result store knew made its member give up the lead.
- **Fix:** a call that has run for 2 s makes the member unfit to lead and not ready, until a change is quick or 10 s have passed. The 2 s are counted in ticks, so a paused process blames no disk.
- **Test:** `GiftLedgers.ALeaderWhoseStoreHangsHandsOverAndIsNotReady`.
- **Cost:** one long call, such as the compaction of an old file, causes a handover.
