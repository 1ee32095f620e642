# Disks that were replaced in turn lost gift lists

- **Found by** model-made tests of storage and of the operator's tools.
- **Showed:** each new member was ready before it had a recent final's gifts. After the third, nobody had them, and the shard never stored a result again.
- **Cause:** readiness covered only retired results. The lanes were not asked again, and a ledger that nobody had could not be given up.
- **Fix:** a member is ready only with every ledger that was stored when it caught up. Later ones do not count, or readiness would flap. A damaged file is set aside only for a peer that has all ledgers. The leader falls back to the lanes, and commits `missing` once all members and a lane deny the ledger.
- **Test:** `RecentLedgers.AreOnAMembersNewDiskBeforeItIsReady`, `ThatNoMemberHasComeFromTheLanesAgain` and `ThatAreLostEverywhereHoldUpNoLaterResult`.
- **Cost:** a new member is ready later, by the time that it takes to copy those lists. Giving a list up needs every member in reach.
