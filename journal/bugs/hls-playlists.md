# HLS named lost segments, had everything mixed twice, and was too slow in a stall

- **Found by** model-made tests of the picture's way and of the clients.
- **Showed:** after a stage cell's restart, 11 of 14 listed segments were 410 and unmarked. Players who joined doubled the mixing. Behind nginx, a stall's playlist came after its 2 s, and players gave up.
- **Cause:** an edge learned of a loss only by a refused fetch. It cached four segments of the 14 that it listed. It repeated a playlist only after 2.5 s.
- **Fix:** the stage says with each cut from which index on it has the pictures. An edge keeps 7 s of a rendition that is pulled, and repeats a known playlist after 1 s. A list of 1 s segments has the stated 7 s.
- **Test:** `Hls.AnIndexWhoseChunksAreLostIsAGap`, `PlayersThatJoinHaveNothingMixedAgain` and `AKnownPlaylistIsRepeatedBeforeAProxyGivesUp`.
- **Cost:** a field in two messages between nodes, and 2 MB at an edge for a top rendition that is pulled.

RFC 8216 wants a new segment in every playlist, within one and a half target durations. In a stall none is cut, and the sequence number is the index, so a filler would take an address that later has other bytes. That stays open, and `Hls.InAStallThePlaylistGainsASegmentEveryOneAndAHalfTargetDurations` is expected to fail.

A later attempt added the next index as `EXT-X-GAP` every 1.5 s, which keeps the RFC, the sequence numbers and each address's bytes. But a stage goes on with the next index after a stall, and a line that was given out cannot change.
So the gaps hide live picture: after a stall of 30 s in the simulator, the first playable segment came 14 s after the stage's return. That is half the stall with 500 ms segments, and twice the stall with 1 s, without a fresh bar or countdown. It was undone.
The other ways each break a promise too. A filler with a number of its own ends "sequence = index", and edges would disagree behind one cache. An unmarked line for an uncut index cannot be fetched, which the RFC also forbids.
While only the mixers are stalled, indexes that are already cut could be listed as gaps, which hides no later picture. That was not built, as it still loses picture: the RFC wants the first line after 1.5 s,
a player holds 3 s, and the segment can be mixed for 15 s. So a stall that players now ride out unseen would leave a hole for good. Marking only indexes that have left those 15 s would lose nothing, but comes too late for the RFC.
