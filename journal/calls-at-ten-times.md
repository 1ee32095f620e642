# Every call at the usual size and ten times that

One run of `bench/run calls`, `finales` and `sharing` on four cores of a busy VM. [The benchmarks](../bench/README.md#other-calls-and-restarts) has the sizes.

| Call | CPU in µs, usual and tenfold | p99 in ms |
|---|---|---|
| `create` | 1,565, 517 | 50, 54 |
| `gift` | 1,360, 242 | 79, 91 |
| `end_to_final` | 6,521, 2,099 | 49, **255** |
| `platform_read`, `viewer_read` | 294, 94, and 170, 47 | 26, 32, and 15, 16 |
| `list_100` | 3,367, 3,224 | 25, 28 |
| `join` | 793, 364 | 64, 70 |
| `vote` | 189, 83 | 72, 141 |
| `newest_segment`, `older_segment` | 82, 53, and 90, 43 | 11, 12, and 11, 11 |
| `hls_turn` | 354, 84 | 20, 30 |

A stage member restarted in 0.39 and 0.87 s, and a tally member in 0.21 and 1.5 s.

## The worst gap: many battles that end together

Over a quarter of the stage's time went to walks over all of a shard's battles. Each member asks a lane for an ended battle's gifts, often before the lane has its seal.
The lane then reported its whole shard, in case it had lost an order. So the work grew with the square of the battles.

A tally node now gathers those reports, and sends them once in 200 ms at most. The first still goes at once. Reporting only the one battle would be cheaper still, but it would change what a lane that has gone back tells its stage.

| At ten times, one run each | CPU in µs | Median | p99 |
|---|---|---|---|
| Before | 2,117 | 132 ms | 234 ms |
| After | 1,668 | 45 ms | 125 ms |

In the simulator, 60 battles made a member send up to 94 such reports of one lane, and now make it send 3 at most.

## What is left

- **Finales over 5,000 battles** need about 5 cores for 3 million votes a second, so four cores refused 10 million sends. On 32, answers took 0.40, 0.40 and 0.36 s at p99, and 0.8.0's 0.56, 0.43 and 0.44.
  Release 0.3.0 had 0.10 to 0.12 s. We did not trace that loss.
- **`sharing sizes`** needs twelve cores for its mixers. On four it carried two battles with fixed and with automatic sizes. Three of its runs with more battles broke `gapless`, with the mixers on 2.8 to 3.4 of the four cores.
  `sharing taps` gave 1.01 mixed for each watched.
