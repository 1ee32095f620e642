# HLS named lost segments, had everything mixed twice, and was too slow in a stall

- **Found by** model-made tests of the picture's way and of the clients.
- **Showed:** after a stage cell's restart, 11 of 14 listed segments were 410 and unmarked. Players who joined doubled the mixing. Behind nginx, a stall's playlist came after its 2 s, and players gave up.
- **Cause:** an edge learned of a loss only by a refused fetch. It cached four segments of the 14 that it listed. It repeated a playlist only after 2.5 s.
- **Fix:** the stage says with each cut from which index on it has the pictures. An edge keeps 7 s of a rendition that is pulled, and repeats a known playlist after 1 s. A list of 1 s segments has the stated 7 s.
- **Test:** `Hls.AnIndexWhoseChunksAreLostIsAGap`, `PlayersThatJoinHaveNothingMixedAgain` and `AKnownPlaylistIsRepeatedBeforeAProxyGivesUp`.
- **Cost:** a field in two messages between nodes, and 2 MB at an edge for a top rendition that is pulled.

RFC 8216 wants a new segment in every playlist, within one and a half target durations. In a stall none is cut, and the sequence number is the index, so a filler would take an address that later has other bytes. That stays open, and `Hls.InAStallThePlaylistGainsASegmentEveryOneAndAHalfTargetDurations` is expected to fail.
