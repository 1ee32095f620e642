# A whole stage cell that restarted with its clocks ahead ended a battle early

**Fixed while the tally keeps running.**

- **Found by** the author of [the fix for stepped clocks](most-clocks-step-and-close-early.md), as what it left.
- **Showed:** all members were down for 5 s, and came back 10 minutes ahead. The battle closed at once, as `forced`.
- **Cause:** no member's monotonic clock had seen the gap, so the wall clocks measured it.
- **Fix:** a lane's leader knows by its monotonic clock when the shard last gave it [a lease](gift-after-take-down-wins.md), and says so with its counts. A gap that would shorten the countdown is cut down to that.
- **A slip on the way:** leases by confirmed entries counted too. The new leader confirms entries from the outage, which hid it, and `ClosePaths.MissedCutsAndStopsDrawOnOneBudget` closed 80 s late.
- **What remains:** if the tally has restarted too, stage and tally hold the same bytes and clocks as after a true outage of 10 minutes, which must close the battle within 1 s. Edges that have kept running could tell, and are not asked. `VotingClock.RunsOnAfterTheTallyHasRestartedTooWithMostClocksAhead` is expected to fail.
- **Tried and undone:** believing at most 60 s of a gap for which no lane vouches. That test then passed. But after a true outage of 10 minutes the battle went on voting, which `VotingClock.HasRunOutAfterStageAndTallyWereDownForThatLong` now catches.
  If the whole fleet has restarted, the two histories are the same to every node, so no fix exists. Asking edges that have kept running is still untried.
- **Test:** `VotingClock.RunsOnAfterARestartOfAllWithMostClocksAhead`.
- **Cost:** after a long outage, a stage whose tally is silent closes up to 0.5 s later. A restored stage's countdown can go on from its backup's time. It needs format 10.
