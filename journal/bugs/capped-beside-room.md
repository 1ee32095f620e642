# A battle was capped while a cell that it had left had room

**Found by** reading the design, and then shown by model-made tests on real processes.

**How it showed.** Three cells allowed a battle 42,000 IDs each. It spilled for its rate, filled the two further cells, and was capped with its first nearly empty.

**Cause.** It never returned, since a lane that takes new IDs again would count a retry of one that it had forwarded.

**Fix.** A forwarded batch names a *round*, and so does the entry that logs it. A spill order shuts one round of a lane. The last cell of the chain may forward to an earlier cell's next round. A vote gets there only after every
lane on its way has been found, for good, to lack it. So that lane can count it beside its old IDs, while it goes on forwarding what edges send. Counts, seals, bars and gift lists needed no change.
Lanes that have spilled say whether they have room again, and the stage caps only once each has said no. A return must gain an eighth of a share, since every return adds a hop for good.

A new generation with a count of its own was the other way. The ballot, the reports and the gift lists would all have had to tell generations apart.

`spec/spill.pml` holds with two returns in 98,386 states, and fails if the lane reopens or if the entry leaves out the round.

**Tests.** `Spill.NoBattleIsCappedUntilItHasFilledItsShareOfEveryCell`, which used to leave out the first cell, `TwoCells.ABattleReturnsToACellThatHasRoomAgainAndEachVoteCountsOnce` and `LaneState.TakesANewIdOnlyInARoundThatIsNotShut`.

**Cost.** Fields in the links and in both logs' format 5. After a return a new vote makes one more hop, which we did not time.
