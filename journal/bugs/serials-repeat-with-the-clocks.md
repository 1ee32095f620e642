# Serials repeated when the clocks went back with a stage's log

- **Found by** reading the fix for [accept-loss-spoils-new-battles](accept-loss-spoils-new-battles.md).
- **Showed:** in the simulator, with the stage restored and its clocks an hour behind, a new battle's votes were answered `expired`, and it ended `exact` with 0.
- **Cause:** only the clock kept a new serial above those that the lanes had forgotten.
- **Fix:** a leader that learns from a lane's holdings of serials that it has not given out commits `SkipSerials`. A lane also shows holdings without battles, to a shard that watches it and for 10 s after a stage member has come in reach.
- **That left a window:** a battle that was created before a lane had been heard, within about 2 s, took no votes and ended `lost`. Now each member asks the lanes after an election by all, other than the founding.
  A battle is created only on lanes that have answered, and above their serials. Followers ask too, so a later leader needs no tally.
- **And another,** found by reading and shown in the simulator: a battle was only above the serials of its own lanes. Another lane's holdings then made it `lost`, as a spill to that lane would have. It is now above those of every lane that has answered (`RewoundWithOneLaneEach.*`, seen to fail).
- **A third,** found by reading and shown in the simulator: a lane that had not answered by then still made it `lost`. Waiting for every lane of the fleet would let one tally cell's outage stop all creation.
  A lane's holdings now lose only the battles that use it, and those from before the last election by all, which may have ended in the time that was given up. `RewoundBesideASilentLane.*` was seen to fail.
  With that alone, the battle was still `lost` once it spilled to that lane (`RewoundRoom.*`, seen to fail so). A lane's answer now also says what it has forgotten of each shard, and a battle spills only to a cell that has answered and can take its serial.
  The first version waited for all the cell's lanes, so one without a leader held up every spill to it, and no other cell was tried. A model-made test of the fix found that.
  A spill now awaits only the lanes that can be asked, and goes only to those that have answered (`tests/bugs/operator/spill-awaits-unused-lane.py`).
  Such a battle so has fewer cells before it is `capped`. By reading, if the whole stage restarts again before the silent lane is heard, the battle cannot be told from a restored one, and ends `lost` as that would. That story did not show it in three simulated runs.
- **Tests:** `Rewound.NewBattlesCountTheirVotesThoughTheClocksHaveGoneBackToo`, `Rewound.ABattleThatIsCreatedBeforeTheLanesAreHeardIsNotLost` and `Rewound.OnceTheLanesAreHeardAnyLeaderCreatesBattlesWithoutThem`.
  The second was seen to fail without the question to the lanes, the first without that and `SkipSerials`, and the third if followers do not ask.
- **Cost:** a few small messages after a stage member's start. After a whole cell's restart, creation is `unavailable` until the battle's lanes have answered. So it is on a member that replays such a restart from its log.
  A member's first spill to a cell may wait for that answer, and so for the next report or cut that calls for the spill. The answer has changed, in link version 8.
