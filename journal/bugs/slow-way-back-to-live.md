# Under a lag, a resumed viewer was live too late

- **Found by** `BackToLive.WhileEachBridgeTakesLongerToFetchThanItLasts`, on other seeds than its own.
- **Showed:** 11 of 240 cases missed the limit.
- **Cause:** a resumed run made three trips in turn: for the picture's head, the bridge's head and the bridges. The bridge could also take another relay than the picture, whose link to the mixer was not open.
- **Fix:** a Join whose age shows a gap subscribes and fetches at once, and a new bridge stream takes the picture's way. The bridges that are fetched ahead also grow with the time spent, since the gap does. The first part alone left 4 of 240 cases, the first two 5 of 600, and all three 1 of 600.
- **What remains:** that one has an automatic size and segments of 1 s, and was not traced.
- **Test:** `ColdResume.ItsBridgesAreAskedForAlongWithItsPicture`, and the first test with `DUELCAST_RESHUFFLE` from 0 to 99.
- **Cost:** edges may ask several relays for one bridge, and a resumed run may fetch a bridge that it does not need. Not measured.

## In a lag of 150 ms

[A later fix](lag-leaves-viewers-dark.md) closed this.

`BackToLive.WhileEachBridge*` still fails under 5 of 151 reshuffles, in two ways.

- With segments of 1 s, the first bridge takes 1.3 s from the stage. The edge has then had no segment for a second and says no Hold, so the viewer moves to an edge that has no link open yet.
- With 500 ms, one picture is over 1.5 s old on arrival. Each bridge is asked for only once its cut is known, and takes longer than it lasts, so each next picture grows too old meanwhile.
- **Tried in vain:** lengthening the edge's second by twice the links' slowness left 5 of 151. Also fetching bridges beyond the head, and sending the newest picture in place of its bridge, left 6.
- **Traced since,** for segments of 1 s: the edge was starved 0.1 s after the Join. A bridge stream notes that it is late, but neither its heads nor its old bridges count as a segment that came. The picture that would have cleared that was unsubscribed by the resume.
- **Tried, and left out:** a bridge stream that notes no lateness, or one whose new heads count. Either took the misses from 15 to 7 in 300 reshuffles of all six cases, and left those with 500 ms.
  Both change when an edge counts as starved, and neither was run against the other tests. Counting a bridge that follows a young head changed nothing.
- **Test:** `SeedFinds.AViewerWhoResumesInALag*`.

## After a short gap, in a lag

- **Found by** seed 9600208 of b269d31, which was 204 ms late.
- **Cause:** the gap was too short for bridges to be asked for at the Join. The picture's head then took 1.2 s, by when the next index was too old, and the bridges took 0.9 s more.
- **Fix:** a resumed run counts twice the time that it has waited for the head as part of its gap.
- **Test:** `ColdResume.AfterAShortGapTheyAreAskedForWhileItsPictureIsSlowToCome`.
- **Cost:** a run that resumes while the mixers are away also subscribes to bridges.

## Bridges by another way than their picture

- **Found by** a lag of 220 ms on real processes, with 4,000 viewers.
- **Showed:** a gap of 4.2 s, of which 1.5 s went to a relay that then refused the bridges.
- **Cause:** a bridge stream copied the picture's choices, and only when it was new. The picture had left the first of those.
- **Fix:** whenever a bridge stream starts, its picture's upstream is its first choice.
- **Test:** `Stranded.BridgesTakeTheWayToWhichTheirPictureHasMoved`.

## Under a lag of over 0.2 s

[The same fix](lag-leaves-viewers-dark.md) closed this up to a third of a second.

- **Test:** `HardPaths.ALagOfAThirdOfASecond*`. No picture came for all its 10 s. At 250 ms, 5 of 8 reshuffles had a gap of 3 to 6 s.
- **On real processes,** at 220 ms, the lag's first cut reached its mixer 1.45 s old and its edge 0.6 s later. Its bridge took 0.9 s more to fetch.
- **Showed:** in the simulator, 24 switching viewers under a lag of 220 ms for 5 s. In 4 of 90 reshuffles one was without a picture for 2.2 to 2.3 s. Each of those had had a tap superseded, and its first bridge came 2.4 s after its cut.
- **Tried in vain:** fetching bridges once a missing picture is 1.05 s old, and fetching them beyond the head while sending the newest picture in place of its bridge.
