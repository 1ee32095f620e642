# One owner of overload, and a floor

## The problem

A quarter of the peak on 64 machines seated two thirds of its viewers, and then their pictures fell to 1% for good. On one machine, edges with about 60% of the CPU that a finale needs turned 37 to 52% of all segments into bridges.
A picture could follow the last only after 238 ms, so any lateness over 12 ms added up. A bridge took a write of its own, so nobody came back. Six classes each had a verdict on load, and "busy" meant five different shares.

## The design

`level_of` turns the signs into a level, and one table says what each gives up ([the manual](../docs/faults.md#overload)). `LoopMeter`, `Jams` and `EdgeLoads` measure. `Shedding`, `Turnstile` and the share of pairs say only how much.
The table is no strict ladder, since a jam must pool votes and turn nobody away, and a full loop the reverse.

Three signs are still read beside the level: the door goes by a jam and by the loop's share with handshakes, and stalls hand on runs that trail.

## What each change gained by itself

A prototype with a switch for each part ran 12,000 viewers of thin media on three edges, on loopback and four cores. All edges got 0.8 times their calm CPU for 26 s. Each cell is the range of three or four runs, and waits are p99 in seconds.

| Change | Bridges, % | Stalls, % | Taps refused, % | Vote | Close late |
|---|---|---|---|---|---|
| 0.10.0 | 37-52 | 48-63 | 66-91 | 2.4-8.2 | 2.5-8.3 |
| A deep pacer: a late write takes all that fits the cap | 0.1-1.9 | 2.5-4.3 | 11-15 | 6.5-8.2 | 4.7-9.4 |
| That and pairs | 0 | 1.0-1.5 | 0 | 1.0 | 0.3-0.4 |
| Answers and pings wait for a segment | 49-53 | 61-66 | 91-93 | 8.2-12 | 2.7-5.8 |
| Turns | 51-60 | 63-73 | 60-89 | 1.2-2.1 | 2.5-2.6 |
| The deep pacer, waiting answers and turns | 0-0.03 | 1.1-2.2 | 0-0.2 | 0.7-1.0 | 0.3-0.4 |
| All, and a late edge offers no room | 0 | 0.2-1.1 | Under 1 | 1.0 | 0.1-0.4 |

So pairs remove the cliff, and turns keep votes moving. Pairs cut an edge's CPU to 0.6 to 0.7 with thin media, but by only 8% at real bitrates, where the product does not use them.
In the prototype, telling clients not to race gave 40 to 48% bridges, and giving some viewers only bridges gave 22%.

The product has no switches, so its parts were not measured apart again. These are all its runs of that scenario, made as the work went on, on four cores of a busy host:

| Build | Share of the calm CPU | Bridges, % | Stalls, % | Vote | Close late | Votes lost | Runs ended |
|---|---|---|---|---|---|---|---|
| Before | 0.8 | 40 | 50 | 2.6 | 2.5 | 1 | 0 |
| With pairs | 0.8 | 0, 0.001 and 0 | 0.7, 0.6 and 0.9 | 1.0 | 0.2 | 0 | 0 |
| With pairs | 0.7 | 0.02, 0 and 0 | 2.5, 2.0 and 1.5 | 1.1 to 1.2 | 0.3 | 0 | 0 |
| Early floors, four runs | 0.4 | 5 to 7 in three | 11 to 14 in three | About 10 | | 3, 10, 0 and 1 | 7,600 to 10,800 in three |
| The floor, and the close [waits for doors](bugs/shed-voters-miss-the-close.md) | 0.4 | 3.3 | 8.5 | 8.7 | 20 | 0 | 6,559 |

Without the shortage, one run each before and after gave 0.549 s from tap to display, 0.19 to 0.20 s for a vote and 33.7 s of the edges' CPU. `phones.toml` passes.

## The floor

The first form kept 92% of the runs that the edge was seen to carry. But a late edge's clients race and report, which took half of its loop, so it ended far too many. The simulator has 1,200 viewers at 500 ms, on edges with 0.8 of their CPU:

| Step | Live afterwards, of a capacity of 768 | Bridges |
|---|---|---|
| Keep what was carried | 541 | 1,201 |
| Go by the cost of a write, and ask for no reports meanwhile | 835 | 0 |

On real edges at 0.4, the cost of the last half second was too pessimistic, and a second round came while the first one's viewers were still being told: one edge went from 4,239 runs to 375, and later carried 950.
With the mean cost of the whole shortage, the survivors served first and 3 s between rounds, one went from 3,401 to 1,116 at once, and settled near 950.

## What failed

- **Turns at every late level.** In the simulator, a single slow edge's viewers then waited long enough to race away, and 107 of 600 stayed where about 290 fit. An edge that is only handing viewers on now takes turns only while taps come, in slices of 100 ms. That answered all taps in 8 of 8 plays, where no turns did in 5.
- **Waiting 0.2 s before handing on,** for the neighbours' word. It stopped edges from trading viewers, but a single slow edge missed its limits in 7 of 8 plays. Now a viewer who has been chosen stays if the room has gone before its Goodbye.
- **Leaving the deep pacer as soon as the trouble was over** held the next picture back by 0.22 s. It now drains first.
- **Small messages just behind a deep burst** broke the cap by up to 12 bytes. They now wait for the bucket, for 0.2 s at most.
- **A door that starts its ration at 2,000 a second** took too long to bite. Starting from the rate of refusals, and at 85% of the loop, a rush made nobody late in 8 of 8 plays, where 2 of 4 had failed.

## What is left

[Seniority](seniority.md) has since replaced this floor, and its entry has what is left now.

- In the simulator, edges that lose half their CPU at 500 ms still lose nearly everybody. Racing viewers fill the loop there, since its handshakes do not wait for spare time as the server's do. `FarTooShortEdges` marks that case.
- With other seeds, `FarTooShortEdges` at 250 ms failed 3 of 8 plays, and the test of pairs 1 of 8. Neither was traced.
- Admission still counts waits for a core as busy time, and a client whose dials are ignored still dials every 2 s.
- Nothing here ran on many machines, with TLS or at full bitrates.
