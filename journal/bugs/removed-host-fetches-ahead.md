# A removed host fetched segments that were cut after her removal

- **Found by** a model-made test of the front door.
- **Showed:** her requests for indexes that were not cut yet were served for 2 s after the removal, by token and by HLS. So were a banned viewer's.
- **Cause:** the grant was checked only before the wait.
- **Fix:** it is checked again when the segment has come. If that is newer than the edge's copy of the battle, the stage judges a host's grant. A viewer's goes by the copy, as a ban holds from when an edge hears of it.
- **Test:** `Door.NobodyGetsASegmentThatWasAskedForBeforeARemovalOrABanAndCutAfterIt` was seen to fail.
- **Cost:** each fetch reads the segment's header. Just after a change, a host's fetch can wait for a second read at the stage.
