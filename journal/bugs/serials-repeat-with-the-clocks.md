# Serials repeated when the clocks went back with a stage's log

- **Found by** reading the fix for [accept-loss-spoils-new-battles](accept-loss-spoils-new-battles.md).
- **Showed:** in the simulator, with the stage restored and its clocks an hour behind, a new battle's votes were answered `expired`, and it ended `exact` with 0.
- **Cause:** only the clock kept a new serial above those that the lanes had forgotten.
- **Fix:** a leader that learns from a lane's holdings of serials that it has not given out commits `SkipSerials`. A lane also shows holdings without battles, to a shard that watches it and for 10 s after a stage member has come in reach.
- **What remains:** a battle that is created before a lane has been heard, within about 2 s, takes no votes. It ends `lost`. `Rewound.ABattleThatIsCreatedBeforeTheLanesAreHeardIsNotLost` is expected to fail.
- **Tests:** `Rewound.NewBattlesCountTheirVotesThoughTheClocksHaveGoneBackToo` and `Rewound.ABattleThatGetsAForgottenSerialBeforeTheLanesAreHeardIsNotExact`.
- **Cost:** a few small messages after a stage member's start.
