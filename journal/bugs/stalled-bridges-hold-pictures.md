# Bridges that stalled held the next picture back

- **Found by** `Recovery.*For3sBehindAPolicer`, which failed in about 1 reshuffle of 12.
- **Showed:** after a blackout, up to a quarter of the viewers had a first picture and then none for 0.8 or 1.3 s.
- **Cause:** after a stall, the edge keeps pictures out of the player's buffer by a period for each segment behind the stalled one. It counted bridges, which take no time to play.
- **Fix:** only the pictures behind the last bridge count. 99% of that test's viewers are live after 1.8 s, where they were after 3.0 s.
- **Test:** `Transit.BridgesThatStallAheadOfAPictureDoNotHoldTheNextOneBack`.
- **Cost:** none.
