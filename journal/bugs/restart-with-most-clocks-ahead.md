# A whole stage cell that restarted with its clocks ahead ended a battle early

**Fixed while the tally keeps running, or a machine nearby.** [Boot clocks](../fleet-time.md#a-restarted-stage) have replaced the second fix.

- **Found by** the work on [the fix for stepped clocks](most-clocks-step-and-close-early.md), as what it left.
- **Showed:** all members were down for 5 s, and came back 10 minutes ahead. The battle closed at once, as `forced`.
- **Cause:** no member's monotonic clock had seen the gap, so the wall clocks measured it.
- **Fix:** a lane's leader knows by its monotonic clock when the shard last gave it [a lease](gift-after-take-down-wins.md), and says so with its counts. A gap that would shorten the countdown is cut down to that.
- **A slip on the way:** leases by confirmed entries counted too. The new leader confirms entries from the outage, which hid it, and `ClosePaths.MissedCutsAndStopsDrawOnOneBudget` closed 80 s late.
- **Second fix:** if no lane knows the gap, the leader asks each edge in the battle's roster how long it has had the battle's viewers, by its monotonic clock. The roster has an age of the battle by which that time had begun, so the sum limits the battle's age.
  `VotingClock.RunsOnByTheClockOfAViewersEdgeIfNoLaneKnowsTheGap` was seen to fail without it. `VotingClock.RunsOutAsSoonAsAViewersEdgeConfirmsTheGapOrFailsToAnswer` guards the close after a true outage, and passes either way. Both run in the simulator, and the fix was not tried on real processes.
  It adds two messages to format 10. After a true outage, a stage whose edges have restarted too waits 0.25 s for them, and then for its next cut. An edge whose VM was suspended through a true outage makes the battle go on from where it stood.
- **Rejected, by reasoning:** the edges' wall clocks, since slow ones would keep a battle voting after a true outage. Also the time of an edge's last answer from the stage, which can be minutes old in a quiet battle.
- **What remains:** a battle without viewers, or whose edges have all restarted or do not answer in 0.25 s. The limit is also too high, by up to the battle's age, at an edge whose reports had an earlier break.
  Stage and tally then hold the same bytes and clocks as after a true outage of 10 minutes, which must close the battle within 1 s. `VotingClock.RunsOnAfterTheTallyHasRestartedTooWithMostClocksAhead` has no viewer, and is expected to fail.
- **Tried and undone:** believing at most 60 s of a gap for which no lane vouches. That test then passed. But after a true outage of 10 minutes the battle went on voting, which `VotingClock.HasRunOutAfterStageAndTallyWereDownForThatLong` now catches.
  If the whole fleet has restarted, the two histories are the same to every node, so no fix exists.
- **Test:** `VotingClock.RunsOnAfterARestartOfAllWithMostClocksAhead`.
- **Cost:** after a long outage, a stage whose tally is silent closes up to 0.5 s later. A restored stage's countdown can go on from its backup's time. It needs format 10.
