# Many machines

## The problem

On one machine a message costs a loopback write. On separate VMs of 2 cores every packet also crosses a tunnel in user space,
which took about half a core from a loaded machine. We knew from each machine's CPU samples: runs failed when some machines
reached about 1.4 cores, while the nodes' own CPU was far lower. `docs/scaling.md` has the current figures.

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
