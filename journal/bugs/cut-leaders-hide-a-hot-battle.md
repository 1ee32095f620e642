# A hot battle did not spill while its lanes' leaders were cut from its shard

- **Found by** a model-made reading of the code, and then shown in the simulator.
- **Showed:** it stayed in its first cell.
- **Cause:** followers pass on a lane's counts, but did not say that a battle had outgrown it.
- **Fix:** they do.
- **Test:** `Spill.AHotBattleSpreadsThoughNoLeaderOfItsLanesReachesItsShards`.
- **Cost:** none measured.
