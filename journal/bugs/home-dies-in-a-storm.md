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
