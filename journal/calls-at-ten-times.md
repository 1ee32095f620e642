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

## Finales in 5,000 battles are slow only as they begin

The p99 of 0.4 s says little until answers are sorted by when their votes were due. At 700,000 votes a second on four cores, the first took 2.3 s, and from 2.4 s on they took under 0.2 s, mostly 0.06.
A profile of the first 1.5 s had a third of the edges' time in clearing pages, and a tenth in one tree. Two things fed each other:

- A window starts small, so votes queue, each battle by itself. Each queue was a `std::deque` of 600 bytes, which also allocates whenever the tree moves it. A short one now lies in its place.
- One battle that the edge has yet to look up sent every group of its batch down the path for single groups. With skewed odds, nearly every early batch has one. The known groups now stay together.

| A burst of 4 s over 5,000 battles, on a busy machine | Before | With both changes |
|---|---|---|
| 700,000 a second on four cores: p99, s | 2.2, 3.5, 3.3 | 1.4, 0.57, 0.88 |
| The edges' CPU ns a vote | 2,040, 3,040, 2,590 | 1,580, 1,410, 1,520 |
| 3 million a second on eight cores, which are too few: median, s | 0.74 | 0.19, 0.20 |

The cores were full at the start of each run, so these do not say what an idle machine gives. The changes were not timed apart.

On 32 idle cores those two changed nothing. There the cause is [the window's](vote-window.md) own start, which 0.3.0 did not have. Each of an edge's 36 lines needs about 35 kB, begins with 4 kB and doubles every 70 ms.

| 3 million votes a second for 10 s, in turns | p99, s | The slowest sampled batch after the first 0.6 s |
|---|---|---|
| Before | 0.48, 0.32, 0.33 | |
| With both changes | 0.36, 0.36, 0.35 | 0.11 s |
| And a first window of 32 kB | 0.12, 0.14, 0.15 | 0.12 s |

The larger first window was only a trial. It puts eight times as much on a way that is slow or dead, and five tests of that failed. A single leap after a first quick answer passed them, but gave 0.35, 0.26 and 0.18 s.

A window now [leaps to the rate that any answer shows](vote-window.md#on-robbed-machines). In turns on 32 idle cores, abdaeba3 and the same with that change:

| | Before | After |
|---|---|---|
| 5,000 battles: p99, s | 0.38, 0.29, 0.38 | 0.20, 0.21, 0.18 |
| One battle: p99, s | 0.054, 0.059, 0.053 | 0.050, 0.050, 0.051 |
| Twice the capacity: viewers' p99, s | 0.27, 0.25, 0.23 | 0.21, 0.20, 0.22 |
| Twice the capacity: million votes a second | 8.9, 9.7, 9.2 | 10.0, 10.8, 10.5 |

## What is left

- **Finales over 5,000 battles** need about 5 cores for 3 million votes a second, so four cores refused 10 million sends. On 32, answers take 0.2 s at p99, where release 0.3.0 had 0.10 to 0.12 s with no window.
- **`sharing sizes`** needs twelve cores for its mixers. On four it carried two battles with fixed and with automatic sizes. Three of its runs with more battles broke `gapless`, with the mixers on 2.8 to 3.4 of the four cores.
  `sharing taps` gave 1.01 mixed for each watched.
