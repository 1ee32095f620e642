# Many machines

## The problem

On one machine a message costs a loopback write. On separate VMs of 2 cores every packet also crosses a tunnel in user space,
which took about half a core from a loaded machine. We knew from each machine's CPU samples: runs failed when some machines
reached about 1.4 cores, while the nodes' own CPU was far lower. [Fleet runs](fleet-runs.md) has the later runs, with homes.

## Runs of the peak before the ring

| Machines | Scale | Result |
|---|---|---|
| 15 | 0.012, 0.01 | Failed, machines full. At 0.01: tap to display 1.52 s, vote answers 0.64 s |
| 15 | 0.006 | Broke `bar_fresh` and `bitrate` through the generator's own stalls and its one-segment buffer. Passed once those were fixed |
| 40 | 0.018, 0.016, 0.015 | Vote answers 0.30 s, 0.33 s, and a pass |
| 120 | 0.045, two edges a machine | Collapsed: 107,888 broken runs |
| 120 | 0.043, one edge a machine | Failed: vote answers 4.1 s |
| 120 | 0.0395, twice | Vote answers 0.37 s and 0.27 s |
| 120 | 0.0385, stages and tallies on their own machines | Passed |
| About 500 | 0.125 | Collapsed: 1.8 million broken runs, 71% stalls |
| About 500 | 0.125, with `481fa4a`, 38 relays beside mixers | Relays full: tap to display 1.54 s, `bar_fresh` 12,424 times, 693 broken runs |
| 493 | 0.125, 66 relays on their own machines | Tap to display 1.34 s, `bar_fresh` 1,891 times, no broken run |

One more run on 120 machines and one on about 500 gave no report, because a part's record could not be read.

## Runs of the peak on the ring

`ring-placement.md` has the design.

| Machines | Scale | Result |
|---|---|---|
| 54 | 0.02, and 0.026 on 52 | Passed at 8,900 viewers an edge. At 13,000, vote answers 0.28 s |
| 120 | 0.057 | No report. Seating the viewers in 12 s overloaded the edges, and refused joins kept them so |
| 120 | 0.05 | Tap to display 1.20 s, vote answers 0.43 s. A later run lost a record through a fault in the script that gathered them |
| 120 | 0.047 | Passed |
| 15 | 0.0075, 0.01, 0.011 | All passed |
| 40 | 0.022, 0.02 | Vote answers 0.28 s, and a pass |
| 340, 344 | 0.125, without and with faults | Met the service bar, and broke `bar_fresh` and `bitrate`. The second left out the 20 machines that had lost most CPU to their hosts |

## The decision: a late stream stays on its best two upstreams

A stream that was late moved to the next mixer in its ranking, without limit. With a few mixers that is harmless. At 0.125 with
84 mixers, a short delay made streams walk the whole ranking, every mixer fetched every battle, and the load that this added
made more streams late. Since `481fa4a` a late stream alternates between its best two. The earlier rule is in that commit's
parent. Broken runs fell from 1.8 million to 693, though the placement also changed between those runs.

## Runs of the top battle

| Scale | Edges | Result |
|---|---|---|
| 0.22 | 50, 47, 47 | Tap to display 7.3 s, 1.24 s, and a pass at 0.83 s |
| 1 | 206 | Tap to display 1.34 s. `bar_fresh` 102, `switch` 22, `bitrate` 1,263 |
| 1 | 230 | Met the service bar, but broke `bar_fresh` 96 times |
| 1 | 228, at `b24de3c` | Passed, without the seven slowest machines and with the tunnel's idle paths kept open |
| 1, with faults | 228, at `481fa4a` | Failed |
| 0.079, with faults | 18, twice on the ring | Passed |
| 0.127 | 18, on the ring | Tap to display 1.61 s. `bar_fresh` 108, `switch` 110. One generator machine was full |
| 1, with faults | 228, on the ring | Never started: the files did not reach 29 of 505 machines in time |
| 0.0526, with faults | 12, at `eec6aa0` | Passed |

We first blamed the failure under faults on having no mixer left. The logs disprove that: the dead mixer was back at 20 s, and the cut
took effect at 28 s, which also missed the close. Five other edges fell silent under the load. A dead edge's viewers then went all over
the fleet, where each of their packets travelled alone, so fallbacks now stay among 16 neighbours. That is reasoned, not measured.

The small runs cut off at 23 s, and the last at 24.5 s, across the close. A model-made review found that stricter about the close, but noted
that no fault now starts just after viewers change battle, and that the unscaled failure stands.

`jams.md` reproduces this failure on one machine, and has what was done about it.

## A lossy network

The first run with 80 ms and 1% loss broke `bitrate` 7 times in 9.8 million, and viewers reconnected 35,221 times. After the
changes in `client-patience.md` and to the pacer, no promise broke, viewers on good links reconnected 1,177 times, and tap to
display fell from 1.12 s to 1.02 s. The second run had 30 edges, 2 relays and 8 mixers, and the first 28, 3 and 11.

## Wrong guesses

- That a machine with 2 cores gives two. It gave about 1.4.
- That two edges on a machine use it better than one. On 120 machines they seemed worse, though at a 5% larger scale.
- That about 310 machines carry the top battle. It took 493.
- That cost for each viewer stays level as the fleet grows. It did for edges and mixers, but the relays' cost grew fourfold from 15
  machines to 493.

## Not tried

Several separate fleets of 15 on one large allocation would tell whether density falls with a node's peers or with busier hosts.

## The last figures with the ring

These were the scaling page before homes. Its "today" is 0.1.0, and its commands are that release's.

### Method

The machines are VMs with 2 cores and 8 GiB, joined by a tunnel in user space that runs on those cores. It costs more than the
edge or generator that it serves. Speeds differ up to twofold between machines, and by half between one allocation and the next.
Media is thin, mixing costs 0.2 ms, and TLS is off. Cells have five members, or three on 15 machines.
`duelcast load` runs in parts, on machines of its own.

Each row is one run, of the commit that it names. No commit after `d6a65b8` has run on more than 36 machines, and none that
handles jams on more than one. The runs on
over 300 machines leave out 1 to 8% of those at hand, which were slow or hard to reach. The journal has the other runs.

### The peak

| Machines: edge, other roles, generator | Commit | Scale | Viewers | For each edge machine | Tap to display, p99 | Vote answer, p99 | Result |
|---|---|---|---|---|---|---|---|
| 15: 5, 5, 5 | `d6a65b8` | 0.011 | 88,000 | 17,600 | 0.81 s | 0.16 s | Passed |
| 40: 14, 13, 13 | `d6a65b8` | 0.02 | 160,000 | 11,429 | 0.81 s | 0.18 s | Passed |
| 120: 42, 38, 40 | `21a9254` | 0.047 | 376,000 | 8,952 | 0.81 s | 0.18 s | Passed |
| 340: 126, 94, 120 | `d6a65b8` | 0.125 | 1,000,000 | 7,937 | 0.82 s | 0.20 s | **Failed** |

An edge machine holds 51% as many viewers at 120 machines as at 15, and the target is 80%. With more peers, fewer of its packets
cross the tunnel together. The larger allocations may also have had busier hosts, which no run tells apart.

| Machines | Next scale | What fails | First bottleneck, from each machine's CPU use |
|---|---|---|---|
| 15 | Not run | | `edge_viewers`, which is 18,000 |
| 40 | 0.022 | Vote answers, 0.28 s | Edge machines are full in the finale |
| 120 | 0.05, at `1ec8870` | Vote answers, 0.43 s, and tap to display, 1.20 s | The same |
| 340 | 0.125 | `bar_fresh` 10,079 times in 1.9 million, and `bitrate` once in 243 million | One edge machine is full for 7 s of the finale |

The run at 0.125 counted its 4.5 million votes exactly, and broke no run. The finale added over twice as many packets on that one edge as on
the others, which points to too large a part of the top battle. Today's code spreads a rushing crowd sooner, which
126 edges on one machine bear out at a tenth of the load: the busiest gets 1.9 times the mean of the finale's packets, against 4.5 at `d6a65b8`.
In the `bitrate` break, two segments came 0.17 s apart. Code of that age does the same when packets are lost, and today's does not.

### The top battle

`scenarios/top-battle.toml` has 1.1 million viewers, a million switches in one second, and 3 million single votes a second.

| Machines | Commit | Tap to display, p99 | Vote answer, p99 | Final, p99 | Votes counted | Result |
|---|---|---|---|---|---|---|
| 493: 228 edge, 20 relay, 2 mixer, 5 stage, 10 tally, 228 generator | `b24de3c` | 0.81 s | 0.16 s | 1.06 s | 30,616,226 | Passed |

That run kept the tunnel's idle paths open. It has no slack: with 206 edges it fails, and with 230 but with the slowest machines and
idle paths it breaks `bar_fresh` 96 times. Edges and generators are full during the votes, while mixers and stages are nearly idle.
The target is about 310 machines, or 7,100 viewers for each edge and each generator. A run with 7,760 on 18 edges failed.

### Faults and changes

Every run here counted its votes exactly, and kept `bar_monotonic`, `gapless` and `identical`.

| Run | Commit | What happens | Result |
|---|---|---|---|
| The peak at 0.125, 344 machines | `d6a65b8` | An edge and a stage machine lose power in the storm. An edge, a mixer and a tally machine are cut off across the close | **Failed**: `bar_fresh` 5,368 times in 1.7 million, and `bitrate` once. It met the service bar, with tap to display at 0.82 s for viewers hit by a fault. Again one edge machine, which no fault hit, was full in the finale |
| The top battle, unscaled, 493 machines | `481fa4a` | A machine with a stage, a mixer and an edge loses power in the storm. Another such machine and a tally machine are cut off 3 s after the close | **Failed**, see below |
| The top battle at 0.0526, 36 machines, with as many viewers an edge | `eec6aa0` | The same, but cut off just before the close | Passed. Tap to display 1.40 s for viewers hit by a fault |
| The peak at 0.008, 33 machines | `eec6aa0` | 80 ms round trips and 1% loss each way between clients and edges | No promise or run broken. Tap to display 1.04 s, vote answers 0.44 s and stalls 0.49%, all over the bar for a clean network |
| The peak at 0.008, 40 machines | Before `98a8504` | All cell, mixer and relay machines and 13 of 14 edge machines lose power in the finale | No run broken. `switch` broke once: a late generator refused a tap at 2.02 s |
| The peak at 0.006, 35 machines | `5c7120e` | Edges, mixers and cells are added, an edge and a cell drained, a dead cell machine replaced by an empty one, and all 56 nodes restarted in turn | Passed. Tap to display 0.80 s |

Under faults the unscaled top battle broke `bar_fresh` 342 times in 1,044 checks, `switch` 3,620 times in 1.2 million, and `bitrate` 7,515
times in 205 million. It ended 26 runs early. At p99, tap to display took 2.2 s for viewers hit by a fault, vote answers 5.8 s and
finals 9.2 s. Five more edges fell silent under the load, viewers reconnected 66,000 times, and the generator ran 0.8 s late.
Neither the small run nor those below can show that this is fixed.

### Too many packets

```sh
bench/run machines --packets 30000 --faults    # about 70 s. Needs root or user namespaces
```

This rehearses a fleet on one machine, with network namespaces and the commands for a real one. It plays the top battle at scale 0.032 on 16 edge
machines of 2,200 viewers each, with five-node cells, thin media and 0.2 ms of mixing. Each edge machine drops what is over its budget of
packets a second, both ways together. It has no delay and no CPU limit, so it says nothing about how many viewers a real machine holds.

Without faults, one run each on a 32-core AMD EPYC VM. `69112ca` does not handle jams. Waits are p99.

| Budget | `69112ca`: tap to display, vote answer | Promises broken | `7e77462`: tap to display, vote answer | Promises broken |
|---|---|---|---|---|
| 36,000 | 0.81 s, 0.10 s | `bitrate` 1 | 0.81 s, 0.93 s | None |
| 33,000 | 1.57 s, 0.45 s | `bar_fresh` 72, `bitrate` 8 | 0.81 s, 0.97 s | None |
| 30,000 | Infinite, 8.5 s | `bar_fresh` 114, `bitrate` 201 | 0.80 s, 0.98 s | None |
| 27,000 | Infinite, 10 s | `bar_fresh` 125, `bitrate` 114 | 0.80 s, 0.99 s | None |
| 24,000 | Infinite, 12 s | `bar_fresh` 126, `bitrate` 75 | 1.38 s, 1.7 s | `bar_fresh` 86 |
| 21,000 | Infinite, 13 s | `bar_fresh` 126, `bitrate` 53 | Infinite, 5.0 s | `bar_fresh` 120 |

No run in the table passes: a jam keeps the picture going at the price of the vote answers, whose limit without faults is 0.25 s.

With `--faults`, an edge machine and one with a relay, a stage and a tally node are killed in the storm. Another edge machine and one with a mixer, a stage
and a tally node are cut off across the close. At a budget of 30,000, three runs each in turn on a VM that ran nothing else:

| Commit | Passed | Tap to display | The same, hit by a fault | Vote answer | Stalls | Lost connections | Promises broken |
|---|---|---|---|---|---|---|---|
| `69112ca` | None, and the generator fell behind | 1.68 s to infinite | Infinite | 1.6-7.1 s | 5.0-7.2% | 16,570-59,277 | `bar_fresh`, `switch` and `bitrate` in each |
| `1096067` | All | 0.79-0.81 s | 1.46-1.70 s | 1.00-1.05 s | 0.2-0.3% | 5,358-6,236 | None |

### Capacity model

**All of this section is extrapolation.** The model takes each role's cores to grow in step with the scale, from the run on 120
machines. The other runs check it:

| Cores in use, divided by the scale | Edge | Relay | Mixer | Stage | Tally | All | The model's error |
|---|---|---|---|---|---|---|---|
| 120 machines: the model | 304 | 35 | 173 | 52 | 13 | 577 | |
| 15 machines | 193 | 7 | 173 | 34 | 16 | 423 | +36% |
| 40 machines | 285 | 18 | 188 | 56 | 21 | 568 | +2% |
| 340 machines | 324 | 34 | 161 | 56 | 7 | 582 | -1% |

The cost of a viewer is level from 40 machines on. Smaller fleets need relays less, and the tally has a fixed cost.

#### The whole peak on thin media

| Machines as above | Edge | Relay | Mixer | Stage | Tally | All | Generator |
|---|---|---|---|---|---|---|---|
| At the density of the run on 340 | 1,008 | 168 | 344 | 200 | 20 | 1,740 | 960 |

The nodes' own work is only about 580 cores. The rest goes to the tunnel and to room for bursts.
