# One broken link hid from the stage that a battle had outgrown its cell

**Found by** a model-made test on real processes, after a lead from reading.

**How it showed.** With the link between the shard's leader and the leader of a battle's lanes broken, the battle neither spilled nor was capped, and its new votes got `retry`.

**Cause.** Only a lane's leader reported that a battle had outgrown it.

**Fix.** Followers [report a lane that refuses votes](no-room-clock-stops.md) when the stage asks them for a silent leader, and pass the order on.

**Test.** `TwoCells.ABattleSpillsThoughNoLeaderOfItsLanesReachesItsShards`.

**Cost.** Over such a link a battle spills only once its margin is used up, so votes get `retry` for a moment, and it does not spill for its rate.
