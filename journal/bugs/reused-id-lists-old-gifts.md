# A returning stage member gave a dropped battle's gifts for a new battle with its ID

- **Found by** a model-made test of votes and results.
- **Showed:** a member was cut off while results were dropped and their IDs used again, and got the first shard's log back last. It listed the old gifts, and answered a counted gift `closed`. Later those lists were `unavailable`, and it logged them as damaged. A dropped result could also go from 404 back to 200.
- **Cause:** only the first shard's log has the drop, and the other shards do not wait for it. Without it the store took the old ledger for the new battle's, and skipped the new result. A search gave a result that any one member had yet to drop.
- **Fix:** a ledger or result with a lower serial is an earlier battle's, whatever its age. A result that is due, by the log or by the members' clocks, is given only if a majority still has it.
- **Test:** `ReusedIds.*`, `tests/bugs/record/reused-id-lists-old-gifts.mjs`.
- **Cost:** a result that is due is `unavailable` while no majority agrees on whether it is gone.
- [Mending](mended-with-a-dropped-battle.md) had the same mistake.
