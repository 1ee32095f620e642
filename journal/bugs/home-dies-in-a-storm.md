# Taps were refused when a battle's machine died under phones

- **Found by** a model-made load scenario with phones in three regions.
- **Showed:** 9 to 11 of about 140 taps that the fault hit were refused, in each of three runs. The limit is 1%.
- **Cause:** three waits added up.
  - The other edges had a gap in their segments while the stage elected a leader, and withheld Ready for 0.5 s after it. Clients meanwhile gave up the open connection and dialled on.
  - An edge took the time from a connection's opening to its first message for the round trip. That included the wait for Ready, so 60 ms passed for up to 430, and the tap seemed hopeless.
  - After a lost packet or a step up in size, a viewer was told to bear 1.3 s of silence, a figure made for segments of 1 s.
- **Fix:** an edge that has just lost a neighbour says Ready as soon as its segments flow. The round trip counts from Ready. The silence on a troubled path is the segment's length and 0.7 s. The first two alone left 4 to 6 refusals.
- **Test:** `Taps.OfViewersWhoseBattlesMachineDiesShowWithinASecond` (0.47 s, and 0.86 to 0.98 s before), `Taps.OfAViewerWhoHasWaitedForReadyAreServed` and `Terms.*`. `Terms.LossesLengthenTheSilenceUntilTheyStop` pinned the old silence, and now pins the new one.
- **Cost:** a viewer on a lossy path dials a second edge 0.4 s sooner, at times in vain.
- **Left:** with all three, one of three runs passed, and the other two refused one tap each. Our guess is a viewer who had just joined, whose first segment comes with 1.5 s of silence. So the case keeps its mark.

## A tap shortens the silence

The guess was right. An edge states 1.3 s and some round trips until it has timed a picture, and also while it is under pressure. A dial and a Join come on top, and the next edge refuses a tap from an age of 1.6 s less its round trips.

So a viewer with an open tap races after 0.8 s less its handshake, and never before a segment and 0.3 s. A narrow link adds twice what its picture takes beyond 0.1 s. It still moves only if the first edge stays silent until the second is Ready.

Forty simulated phones joined in the 0.8 s before their edge was cut off, and then all tapped. These are the taps that were refused:

| Round trip, in ms | 60 | 120 | 180 |
|---|---|---|---|
| Before | 0 | 18 | 25 |
| After | 0 | 0 | 0 |

The simulator opens a socket in one round trip where a phone needs two or three, so its 120 ms stand for a real 60 ms or less.

- **Test:** `Taps.OfPhonesThatHaveJustJoinedAreShownThoughTheirEdgeDies`.
- **On real processes** the case held in two runs of two, with a p99 of 1.4 s. It once held by chance in one run of three, so it keeps its mark.
- **Cost:** at an edge that is over 0.3 s late, viewers who tap race sooner.
- **Not chosen:** a shorter silence for all new viewers, which a first picture on a narrow link would break.

In twelve later runs the case held each time, with a p99 of 1.3 to 1.5 s. One of their 1,608 taps was refused, by the edge that its viewer had moved to. Two in one run would fail the case, so it still keeps its mark.
