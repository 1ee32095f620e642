# A region without room for votes got new battles

- **Found by** a model-made test of regions, on real processes.
- **Showed:** all 200 gifts of a new battle were answered `full`, while another region was empty.
- **Cause:** minting knew nothing of the tally's room, and a battle spills only within its region.
- **Fix:** a tally cell tells its watchers when under a tenth of its room is free. Its shards then are [a last resort](minted-where-votes-cannot-count.md).
- **Tests:** `FullRegion.GetsNoNewBattleUntilItHasRoomAgain`. Each was later seen to fail with the fix taken out.
- **Cost:** battles go abroad while a tenth of their own region's room is still free.
