# The releases' figures

## Release 0.11.0

c8e41730 played thin `peak.toml` in turn with 0.10.0 and with the baseline, three times each, on 32-core EPYC VMs with no other work. All twelve runs passed. Waits are p99, in seconds.

| Figure | 0.10.0 at 0.01 and 250 ms | 0.11.0 | e8eccf0 at 0.002 and 500 ms | 0.11.0 |
|---|---|---|---|---|
| Tap to display | 0.553 in all | 0.553 in all | 0.799, 0.795, 0.799 | 0.799 in all |
| Camera to screen | 1.04, 1.02, 1.04 | 1.02, 1.04, 1.02 | 1.87, 1.76, 1.93 | 1.51, 1.46, 1.48 |
| Join | 0.28, 0.29, 0.28 | 0.29, 0.28, 0.28 | 0.49, 0.49, 0.50 | 0.53, 0.54, 0.53 |
| A vote's answer | 0.19 in all | 0.19 in all | 0.029, 0.029, 0.054 | 0.085, 0.093, 0.084 |
| Close to final | 1.04, 1.07, 0.86 | 1.31, 1.04, 0.83 | 1.28, 1.23, 1.32 | 1.70, 1.72, 1.70 |
| Viewers a core | 7,875, 7,752, 7,850 | 7,584, 7,932, 8,245 | 7,629, 7,297, 5,666 | 9,375, 8,168, 8,271 |

So the main job is as fast as 0.10.0's, and no cheaper. Against the baseline the final comes 0.4 s later, which was not traced. The host held up that series' last three runs by 81 to 363 CPU seconds.
On `rough-phones.toml`, ca748d0f's taps took 1.11, 1.21 and 1.14 s, and 0.10.0's in turn 1.08, 1.04 and 1.01 s.

## On the way to 0.11.0

4d4f7921 (0.10.0) and 029d9e4b each played `duelcast load scenarios/peak.toml --local --scale 0.01` with its own generator, in turn and three times each, on two 32-core EPYC VMs with no other work. Waits are p99, in seconds.

| Figure | 0.10.0 | 029d9e4b | 0.10.0, second VM | 029d9e4b, second VM |
|---|---|---|---|---|
| Passed | 3 of 3 | 3 of 3 | 3 of 3 | **1 of 3** |
| CPU seconds that the host kept from the VM | Not read | Not read | 95, 23, 9 | 162, 69, 3 |
| Tap to display | 0.553 in all | 0.553 in all | 0.553 in all | 1.688, 0.553, 0.553 |
| Join | 0.281, 0.281, 0.283 | 0.283, 0.281, 0.287 | 0.285, 0.283, 0.283 | 16.6, 2.67, 0.283 |
| Close to final | 0.81, 0.97, 0.97 | 1.03, 0.94, 0.97 | 0.89, 0.93, 0.93 | 4.01, 0.95, 1.02 |
| Viewers a core | 8,605, 8,168, 8,397 | 7,961, 8,896, 7,898 | 7,543, 8,034, 7,880 | 7,410, 7,441, 7,995 |

Viewers a core are within each other's range. The two failed runs broke `switch` 16 and 3 times, each while cores were stolen. But 0.10.0 passed with more stolen time than one of them, so we suspected the edges' new levels.

To compare equal stalls, both played half that load side by side, on 16 cores each, while each edge was stopped at random. Each cell is one run, and none passed.

| Edges stopped for about | Build | Join | Close to final | Bridges | Broken |
|---|---|---|---|---|---|
| 12% of the time, 20 ms on average | 0.10.0 | 0.35 | 0.88 | 0.08% | `gapless` once |
| | 029d9e4b | 0.48 | 0.84 | 0.07% | Nothing |
| 25%, 30 ms | 0.10.0 | 17.3 | 2.13 | 7.9% | `gapless` 171,867 times, `switch` 102 |
| | 029d9e4b | 12.1 | 3.46 | 0.06% | `switch` 4 times |

So the new edges keep their pictures far better, and both builds refuse joins when they stall. This did not reproduce a loss of the size seen on the second VM, and does not rule one out.

## Release 0.10.0

608fd728 (0.9.0) and a0145b33 each played `duelcast load scenarios/peak.toml --local --scale 0.01` with its own generator. They ran in turn on a 32-core EPYC VM with no other work, three times each, and every run passed. Waits are p99, in seconds.

| Figure | 0.9.0 | 0.10.0 |
|---|---|---|
| Tap to display | 0.553 in all | 0.553, 0.553, 0.549 |
| Camera to screen | 1.012, 1.032, 1.028 | 1.036, 1.044, 1.032 |
| Join | 0.281, 0.283, 0.283 | 0.283, 0.285, 0.285 |
| A vote's answer | 0.184 in all | 0.185, 0.186, 0.185 |
| Close to final | 0.88, 0.78, 0.91 | 0.86, 0.97, 1.01 |
| Viewers a core | 8,607, 8,714, 8,522 | 8,519, 7,988, 8,293 |

So the fixes together cost about 4% of the viewers a core, and no time in a switch. We did not trace which fix that is.

An earlier series, with eb892ad3, ran on a VM whose host kept its cores waiting. With 126 to 846 CPU seconds of such waits in a run, 0.9.0 failed or timed out three times of three, and eb892ad3 timed out once. Its two runs with under 17 s passed. That series says nothing about the difference.

## Release 0.9.0

a92c71be (0.8.0) and 12bca831 ran in turn on a 32-core EPYC VM with no other work, three times each, each with its own generator. Thin runs had all cores. Smaller runs went side by side, on cores of their own.
Figures marked † are quoted, and were not measured again: e8eccf0's from [one run at scale 0.002 on a busy machine](baseline.md), and a92c71be's from the studies before this release. Waits are p99, in seconds.

| Figure | e8eccf0† | a92c71be | 0.9.0 at 500 ms | 0.9.0, default | Aim |
|---|---|---|---|---|---|
| Thin `peak.toml` at 0.01: tap to display | 0.799 | 0.795, 0.795, 0.799 | 0.799 in all | **0.553 in all** | 0.56 |
| Camera to screen | 1.78 | 1.83, 1.79, 1.81 | 1.54, 1.52, 1.56 | **1.040, 1.032, 1.032** | 1.05 |
| Join | 0.496 | 0.533 | 0.528 | 0.283 | |
| A vote's answer | 0.039 | 0.091 | 0.177 | 0.185 | 0.25 |
| Close to final | 1.30 | 1.32, 1.26, 1.27 | 1.16, 1.11, 1.22 | 0.78, 0.79, 0.94 | |
| Viewers a core | 11,002 | 11,861, 12,760, 12,078 | 12,365, 13,439, 12,956 | 8,060, 8,446, 7,779 | |
| The same, full at 0.001 | | | 2,992, 3,141, 2,986 | 2,727, 2,842, 2,691 | |
| The same with TLS | | 1,197, 1,299, 1,213 | 1,561, 1,740, 1,662 | | |
| Taps that a fault hit, `peak-faults.toml` at 0.001 | | 1.049 in all | | 0.95, 0.74, 0.70 | 1.0 |
| Its stalls, % | | 0.37, 0.35, 0.34 | | 0.59, 0.53, 0.61 | |
| Taps on `phones.toml` | | 1.17† | | 0.80, 0.79, 0.78 | 0.9 |
| On `weak-phones.toml` | | 1.65† | | 1.14, 1.07, 1.32 | 1.35 |
| Votes a second, millions (8ecd080d) | | 6.57, 6.70, 6.14 | | 7.38, 7.75, 8.19 | 9 |
| Redis's CPU over ours (8ecd080d) | | 8.49, 7.61, 7.49 | | 7.53, 7.57, 7.88 | 10 |

All of 0.9.0's runs in that table passed. 0.8.0's failed with TLS, where its generator has [a known flaw](tls-records.md#the-reviews-runs), and with faults, on a final of 4.0 s.

| Ratio | Measured | Aim | Met |
|---|---|---|---|
| Viewers a core over 0.8.0's, at 500 ms: thin | 1.04, 1.05, 1.07 | 1.15 | No |
| Full with TLS | 1.30, 1.34, 1.37 | 1.35 | One run of three |
| 250 ms over 500 ms: thin, 80,000 viewers | 0.65, 0.63, 0.60 | 0.68 | No |
| Thin, 8,000 viewers, as in `bench/run switching`* | 0.74, 0.74, 0.74 | 0.68 | Yes, since fixed costs flatter a small run |
| Full, 8,000 viewers | 0.912, 0.905, 0.901 | 0.9 | Yes |
| Full, 1,600 viewers, as in `bench/run switching`* | 0.885, 0.893, 0.887 | 0.9 | No |
| `bits_ratio`* | 0.70, 0.71, 0.73 | 0.8 | Yes |
| `over_probe_tls_phone`* | 1.10, 1.11, 1.05 | 1.5 | Yes |
| `over_probe_tls`* | 1.27, 1.29, 1.15 | 1.35 | Yes |
| `over_probe_thin` | 1.24, 1.36, 1.25, and 1.20, 1.25, 1.14* | 1.2 | No |
| `over_probe_lone_vote`* | 1.01, 0.95, 1.01 | 1.3 | Yes |
| `feed_crossings`* | 2.02, 2.01, 2.01 | 2.05 | Yes |
| Packets between [five machines](chunks-at-home.md) over 0.8.0's 9,737 to 9,843 a second* | 0.44, 0.43, 0.44 | 0.6 | Yes |
| `nginx_cpu_ratio_tls`* | 3.33, 3.34, 3.30 | 3.0 | Yes |
| `bytes_per_viewer_tls`* | 3,303, 3,303, 3,312 | 3,500 | Yes |

Those marked * are of 8ecd080d, on five cores of a VM whose other cores were busy.

### What is worse than in 0.8.0

- The default carries 0.64 to 0.68 of its thin viewers a core, a vote's answer takes twice as long, and faults cost 1.6 times the stalls.
- A finale needs more packets. A budget of 27,000 a second for 2,200 viewers once only had votes pooled. At 250 ms it stalls them for 53 to 56% of the time.
- `bench/run overload viewers` kept its bar in two runs of five, and 0.8.0 in three of three. In the three that ran beside 0.8.0's, it kept it twice and broke `gapless` once.
  A further run of all parts, on a crowded host, stopped at a broken `gapless` too. Its part was not noted.
  Twelve more runs of that scenario at e4ccd273, by `duelcast load` without the probes, kept `gapless` and the limits on stalls and answers nine times. Their taps were not noted. In two, an answer took 0.95 to 0.97 s.
  In one, 225 bridges were sent 2 to 4 s after the crowd began to knock. The two edges were about 80% busy in all. The cause was not traced.

### Two benchmarks had stopped working

`overload` and `blackout` are sized for 500 ms, and had followed the default to 250. The first could no longer seat its viewers, and the second also looked for the fleet file in its old place. The parts that need it now name 500 ms.

### Why viewers a core stayed

At 0.01 and 250 ms, edges take 69% of the CPU, mixers 22%, the stage 5%, and the tally and relays 2% each. A new profile at 0.002 agrees with [the last](cold-memory.md).
The kernel has 76% of an edge's samples, and the scenario's fixed price 70% of a mixer's. An edge's largest own costs are reading the clock, at 1.6%, and `Transit::apart_at` with its helper, at 1.3%.
One program's runs differ by 8%, and no small change was in sight that would gain as much. None was built.

## Beside release 0.1.0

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

### Votes

A vote costs what it did. The Redis ratio passes 8 because Redis was slower on this host than in the earlier run, and not because we gained. In a profile on a shared
VM, the kernel's clearing of pages had 38% of the samples and `LaneState::count` 19%, mostly waiting for a bucket.

Over 5,000 battles a vote costs 8% more than it did, at the edges and the stage. That profile is flat: `LaneState::count` has 19%, clearing pages 12%, and no other function
of ours has 2%. We saw no small change that would reach 1.5, and built none. `vote-striping.md` has the two large ones that remain.

### What got worse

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
