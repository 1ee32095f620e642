# Figures beside release 0.1.0

After the rewrite of delivery, placement and the close, the benchmarks ran in turn with `39e465f` on an idle 32-core EPYC VM, three times each. Each commit had its own
generator and checks. `docs/performance.md` at `39e465f` has all of that release's runs, failed ones too.

| Figure | `39e465f` | Newer | Commit |
|---|---|---|---|
| Votes a second, millions | 8.93, 8.10, 8.52 | 9.07, 7.63, 8.28 | `b05db9b` |
| CPU ns a vote, flat out | 456, 463, 437 | 422, 512, 462 | `b05db9b` |
| `redis_cpu_ratio` | Not run | 8.80, 7.38, 8.59 | `b05db9b` |
| CPU ns a vote over 5,000 battles | 1,191, 1,430, 1,238 | 1,277, 1,547, 1,339 | `b05db9b` |
| The same over one battle's | 1.84, 1.86, 1.69 | 1.96, 1.89, 1.62 | `b05db9b` |
| Viewers per core with full media, TLS and cells of 5 | 750, 774, 802 | 1,203, 1,283, 1,272 | `e61b734` |
| Tap to display on bad links in those runs, p50, s | 1.52, 1.52, 1.52 | 2.25, 2.33, 2.25 | `e61b734` |
| Viewers per core on thin media at scale 0.02, all passed | 12,805, in one run | 12,786, 13,101, 13,563 | `402a4bc` |
| The stage's CPU seconds in those runs | 35 | 50, 50, 49 | `402a4bc` |
| Storm: tap to display, p99, s | 0.795, 0.799, 0.807 | 0.811, 0.795, 0.795 | `dea6e2f` |
| Storm: requests to mixers | 296, 293, 295 | 897, 954, 949 | `dea6e2f` |
| Storm: `origin_growth` | 1.00, 0.99, 1.00 | 1.07, 1.15, 1.14 | `dea6e2f` |

## Votes

A vote costs what it did. The Redis ratio passes 8 because Redis was slower on this host than in the earlier run, and not because we gained. In a profile on a shared
VM, the kernel's clearing of pages had 38% of the samples and `LaneState::count` 19%, mostly waiting for a bucket.

Over 5,000 battles a vote costs 8% more than it did, at the edges and the stage. That profile is flat: `LaneState::count` has 19%, clearing pages 12%, and no other function
of ours has 2%. We saw no small change that would reach 1.5, and built none. `vote-striping.md` has the two large ones that remain.

## What got worse

- **The storm's mixers get three times the requests**, and use 1.0 CPU seconds in place of 0.46. That fits each of the three relays asking a mixer itself, but we did not
  check it. The first run failed because its generator fell behind.
- **The peak on thin media at scale 0.03** failed three times of three at `dea6e2f`, with the generator 2.1, 0.6 and 2.1 s late. It had passed once before release 0.1.0, on another
  host. In these runs the VM waited 77 to 190 s for its host's CPUs, and `39e465f` did not run beside them, so they do not show which is to blame. At 0.02 the two cost the same in all.
- **Taps on bad links** wait longer, and 32 to 40% are refused, against 17 to 27%. The generator's slow viewers changed too.
- **`bench/run overload`**, once at `e61b734` on a shared VM with a load average of 8 to 23: `viewers` stalled for 3.1% of the time and broke `gapless` 2,608 times. Release 0.1.0 had
  kept the bar there in one run of two. In `cpu`, a part of the generator ran out of descriptors. Neither cause was traced.

## What 0.7.0's fixes cost

The fixes changed the timed close, the lanes' first votes, links and edges. Release 0.6.0 (`5a2ef0f`) and `30b75a6`, a build shortly before 0.7.0, ran in turn, three times each, on
a 32-core VM that ran nothing else, the four scenarios side by side. Each had 8 cores and a network namespace of its own, with loopback up:

```sh
taskset -c CORES build/duelcast load scenarios/X.toml --local --scale S --report FILE
```

Waits are p99 in seconds, in the order of the runs.

| X, S | Commit | Exit codes | Tap to display | A vote's answer | Close to final |
|---|---|---|---|---|---|
| `peak`, 0.002 | `5a2ef0f` | 0, 0, 0 | 0.799, 0.799, 0.799 | 0.088, 0.088, 0.088 | 1.303, 1.303, 1.294 |
| | `30b75a6` | 0, 0, 0 | 0.799, 0.795, 0.795 | 0.088, 0.088, 0.088 | 1.278, 1.303, 1.294 |
| `half-cut`, 0.002 | `5a2ef0f` | 0, 0, 0 | 0.799, 0.795, 0.795 | 0.092, 0.091, 0.091 | 1.303, 1.253, 1.270 |
| | `30b75a6` | 0, 0, 0 | 0.799, 0.799, 0.795 | 0.090, 0.091, 0.092 | 1.335, 1.294, 1.417 |
| `blackout`, 0.002 | `5a2ef0f` | 0, 0, 0 | 0.799, 0.799, 0.803 | 0.758, 0.737, 0.766 | 1.253, 1.262, 1.245 |
| | `30b75a6` | **1**, 0, 0 | 0.799, 0.799, 0.799 | 0.762, 0.717, 0.754 | 1.196, 1.221, 1.245 |
| `zone-loss`, 0.004 | `5a2ef0f` | 0, 0, 0 | 0.799, 0.791, 0.799 | 0.090, 0.091, 0.092 | 1.245, 1.221, 1.303 |
| | `30b75a6` | 0, 0, 0 | 0.799, 0.795, 0.799 | 0.090, 0.091, 0.091 | 1.262, 1.491, 1.319 |

- **`30b75a6` failed `blackout` in one run of three.** `close_delay_excess_s` was 4.121: a battle closed 5,121 ms late, where 1 s was allowed. Its [likely cause](bugs/slow-call-silences-voters.md) was in 0.6.0 too,
  and has since been fixed.
- Taps and votes wait as long as they did. Taps that a fault hit in `half-cut` took 1.147, 1.106 and 1.130 s before, and 1.020, 1.073 and 1.090 s after.
- The final may be later after a fault. Its median rose from 1.270 to 1.335 s in `half-cut`, and from 1.245 to 1.319 s in `zone-loss`. The ranges overlap, and the limit is 3 s.
- The four together, generators included, used 720, 756 and 813 CPU seconds before, and 775, 780 and 794 after.

## Towards 0.9.0

a92c71be and 0d0445c4 alternated on 32 idle cores, with `peak.toml`, thin media and viewers on loopback. All twelve runs passed, and waits are p99.

| Program | Scale | Segments | Tap to display, s | Camera to screen, s | Join, s | Vote's answer, s | Viewers a core |
|---|---|---|---|---|---|---|---|
| 0.8.0 | 0.01 | 500 ms | 0.795, 0.799, 0.795 | 1.80, 1.78, 1.79 | 0.533 | 0.09 | 12,627, 13,210, 13,145 |
| 0d0445c4 | 0.01 | 250 ms, chained | 0.549, 0.553, 0.553 | 1.040, 1.049, 1.032 | 0.285 | 0.185 | 8,590, 8,539, 8,817 |
| 0.8.0 | 0.02 | 500 ms | 0.795 | 1.81, 1.79, 1.81 | 0.537 | 0.096 | 13,724, 13,751, 13,613 |
| 0d0445c4 | 0.02 | 500 ms | 0.803, 0.799, 0.799 | 1.47, 1.51, 1.56 | 0.533, 0.549, 0.533 | 0.18 | 13,975, 13,576, 14,350 |

The new default carries 0.65 of 0.8.0's viewers a core on thin media, where a small run had given 0.75 of the same program's at 500 ms. Fixed costs flatter a small run. At 500 ms the gain of 1.02 is within the noise.
Answers take twice as long, since in a rush they wait for a segment. No calm finale pooled its votes for long enough to show.
