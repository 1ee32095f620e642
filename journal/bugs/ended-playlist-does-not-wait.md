# In a stage's outage, an ended battle's playlist failed after 2.5 s

- **Found by** two model-made tests of the clients and of real video.
- **Showed:** 504 in place of `EXT-X-ENDLIST`, where the docs promise a wait of 20 s. By reading, a listed segment that was not mixed yet failed likewise.
- **Cause:** both answered their fetch's error themselves, and so bypassed the retry of signed addresses.
- **Fix:** both go through that retry. A segment does so only if this edge has listed it, so that an index far ahead holds nothing for long.
- **Test:** `Hls.AListedSegmentAndAnEndedPlaylistWaitOutAStall`.
- **Cost:** those requests stay open for up to 20 s.
