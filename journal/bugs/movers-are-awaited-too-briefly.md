# Voters who had to move lost timely votes at shut doors

- **Found by** a model-made comparison of 0.11.0 with 0.10.0.
- **Showed:** a lost edge's voter who knew only shut doors missed an `exact` result after 15 s, and one who was sent on after 4.5 s.
- **Cause:** those times had been [traded for punctual closes](../shut-doors.md#the-very-movers).
- **Fix:** both are awaited for a minute while any of the battle's doors is shut. One who was sent on is exempt only if each edge that it was told of is known to have been open since.
- **Test:** sim: `AmidShutDoors.*`. `ShutDoors.HoldNoCloseForAVoterWhoseEdgeWasLostLongBefore` asserted the trade with a loss 15 s before zero, and now has one 65 s before.
- **Cost:** after an edge's loss, a door that stays shut holds a wide battle's close for up to a minute, since some voter never returns.
