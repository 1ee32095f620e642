# The test of growth failed by chance

- **Found by** playing it with `DUELCAST_RESHUFFLE`: 4 of 14 runs failed.
- **Showed:** a worst node's pings or links after a disturbance were over 1.5 times higher on 64 machines than on 32.
- **Cause:** the test, which played different stories in the two fleets. Nothing grows.
  - A stall of 0.6 s that begins just before a cut costs a relay about 210 pings a second, and one just after it 120, in both sizes.
  - The links that the votes had opened closed just about when the last figures were taken, so a tally member had 24 or 50.
  - The far machine could hold a member of the battle's stage.
- **Fix:** each disturbance begins just before a cut, which is the worst moment. The votes' links close first, and the far machine has no such member. The election and the network's stall are always played three times, and judged by their means and by their worst plays. The limit and the load are the same.
- **Tried:** playing further seeds after a failure. That was undone, since it only ever helps a run to pass. The moment alone left 7 failures in 18, and all but the means 2 in 12.
- **Test:** `Growth.LinksPingsAndPacketsDoNotGrowWithTheFleet`.
- **Cost:** the test plays about half a minute more of each fleet.
