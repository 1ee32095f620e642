# The final is over 3 s late when an edge is lost in the grace

**Still open.**

- **Found by** `scenarios/peak-faults.toml` at a scale of 0.002, whose finals took 3.8 s against the bar's 3.
- **Cause:** the close gives a lost edge's viewers 4.5 s to move and send their votes again. The promise on votes demands that, and the one on the close allows it, but the service bar counts from the scheduled close.
- **Considered, and not built:** ending the wait once the lost edge's sampled voters are heard elsewhere. That says nothing of voters outside the sample, or of the platform's gifts, so it would trade a late final for lost votes. A screen may be 4 s behind, so an edge's stake cannot end earlier either.
- **Test:** `Witnesses.LetTheFinalComeWithinThreeSecondsOfAnEdgesLossInTheGrace` is expected to fail.
