# After missed cuts, a crowd got each segment at once

- **Found by** `Recovery.*For3sBehindAQueue`, in 1 reshuffle of 30.
- **Showed:** 3.5 s after a blackout, a third of the viewers waited 0.8 s for a picture. Behind a policer, up to 1,300 packets a second were still dropped 10 s after it.
- **Cause:** a run's slot moves by a period for each index, so missed cuts leave it behind for good. Every run then sent as its segment came, which filled the machine's link after each cut. A shard's handover that met this queue made a cut late.
- **Fix:** on an edge with 250 runs or more, a stalled run whose slot lies before its cut takes a new one, within 0.2 s of the cut. None of 30 reshuffles failed, and one run behind a policer dropped nothing after its third second.
- **Test:** `Delivery.ACrowdsSegmentsAreSpreadOutAgainAfterMissedCuts`.
- **Cost:** such a stall is up to 0.2 s longer.
