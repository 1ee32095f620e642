# The test of growth failed by chance (open)

- **Found by** playing it with `DUELCAST_RESHUFFLE`: 4 of 14 runs failed.
- **Showed:** the worst relay's pings or the worst tally member's links after a stall were over 1.5 times higher on 64 machines than on 32.
- **Cause:** the test compared one sample of each. Over those runs a relay's pings after its home's stall were 118 to 272 on 32 machines, and 119 to 223 on 64. A tally member's links after the network's stall were 24 to 54, and 24 to 37. So nothing grows.
- **Tried:** a figure over the limit is judged by its mean over a second seed, and a third. The limit and the load are the same.
- **Test:** `Growth.LinksPingsAndPacketsDoNotGrowWithTheFleet`.
- **Cost:** on such a seed the test takes two or three times as long.

That change was undone, since it plays further seeds only after a failure. The test is as it was, and still fails on some seeds.
