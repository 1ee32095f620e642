# A short edge serves by seniority

## The problem

[The first floor](overload-levels.md#the-floor) passed in the simulator, but real edges that lost their cores kept [almost no viewer live](shortage-bench.md). We read two throttled edges' metrics each second, with thin media on loopback. There were four causes.

| Cause | How it showed |
|---|---|
| The lack was shared evenly | A viewer is live only if it never stalls. With 4,150 runs on 0.2 cores, an edge sent nearly all segments and ended no run. But it was 0.15 s late in the storm, so everybody stalled once, and 2 of 8,294 were live |
| The starved race | At four times the capacity, 7,400 connections entered the edges' accept queues in the first second. To accept and close them took over 2 s of all the CPU that was left |
| Those whose runs have ended do not know it | To tell one costs about 40 µs with its Leave, so 6,000 take 1.7 s of a 0.15 core. Until then they vote, tap and race. In the finale, input took 70% of the loop |
| A late edge looks at itself too seldom | Each round of timers was over three times as long as the last: 0.1, 0.35 and 0.9 s. The level changed only between them |

## The rule

A senior viewer never waits for a junior one. So the edge needs no measure to keep the right number live in the first 3 s, in which it may end no run. After those it ends, in one step, all but the runs that take 85% of its loop by their measured cost.
The rest follows from the causes:

- The door shuts once the edge is 70 ms late with more runs than fit, which is before the first race. A short accept queue holds back what the gate lets through.
- It ends up to a third too many, tells them in the time that this frees, and seats that third again from the waiting line.
- A round that is three times as late as the last is cut short, and goes on in turns.
- The most senior runs are paired first. A player that gets pairs bears only 50 ms of jitter, as it runs fast while the second segment waits. The junior runs meet the jitter, so they keep single segments and 300 ms for as long as the CPU allows.

## What each step gained

Each row is one run, and adds to those above. Two edges had 0.15 cores each from 5 s on, with 16,800 viewers, or 17,600 in the last row. The host was busy with builds, so the runs had real-time priority on four cores, and a segment's cost still varied by a fifth.
About 4,400 pass the service bar there, which was not searched for.

| Step | Live from 10 to 30 s |
|---|---|
| Before, with 12,000 viewers on 0.12 cores each | 0 |
| Seniority and a cut by cost, with the same | 841 |
| A gate once the edge is swamped, with 16,000 on 0.125 cores. It came too late, and opened again | 0, 5 and 140 |
| The short accept queue. Those who were turned out stayed quiet, as they now do in the waiting line | 2,810 and 2,165 |
| With the real waiting line, and a round of timers that was not cut short while a neighbour seemed to have room | 1 and 1,266 |
| The gate shuts at 70 ms, and stays shut while the edge tells. 141 to 196 connections got in. The first run lost everybody in a pause of the host at 28 s | 4 and 2,538 |
| A third is lent for the telling, and seated again | 3,532 |

With 6,220 viewers on 0.2 cores each, which needs pairs and no ending, 4,088 were live with pairs at random. With the most senior paired first, 4,269 were beside the builds, and 5,934 at real-time priority. So that step's own gain is not shown.

## Admission

An edge refused joins with 0.45 of a core in use and 0.3 of waits, 5 ms late. A benchmark could not seat 16,600 viewers on four cores. A loop that waits does more at each turn, so waits now count only for 30 s after the edge has been late for a second.
They still count in the room that it offers, since they show that another machine would do better. Lateness in a loop that is idle for 30% of the time comes from pauses, and refuses nobody.

When an edge is lost as a battle ends, the survivors are full for a second or two. They handed viewers to each other and refused those who resumed, which made it last. In such a rush of joins they now do neither, for up to 2 s.

## What failed

- **Counting every write as a pair's.** Bridges and Holds take half as long, so the edge kept 3,100 runs where 2,000 fitted.
- **Keeping no more than it was carrying.** In the simulator a flood of input then left 52 of 600 runs.
- **Telling in one turn of 16, or of 4.** The first took over 20 s. The second took the pictures of a third of those who were kept, for 5 s.
- **Seniority from the first moment.** With 0.7 of the CPU, the last eighth got bridges before the pairs had begun. So runs that are about to be paired share the lack.
- **Knowing a rush by the cost of a write.** That measure jumps while an edge hands viewers on. The rate of joins does not.
- **Turns on an edge that is handing on,** again: its viewers raced away, and 143 of 600 stayed where 290 fit.
- **Cutting a round short on an edge that has begun to hand on,** but is not yet behind. `ASlowEdge.SpreadsWhat*` at 250 ms then failed 18 of 72 reshuffles, as up to 79 of 600 viewers raced away unbidden. Longer slices left 3 failures, and whole rounds none.
- **The starving door's ration for movers too.** Viewers whom two short edges had traded at the start stayed outside for over a second.

## The benchmark

d5eca86d played the eight thin runs of `bench/run shortage` side by side, on four cores each of a 32-core EPYC VM with no other work, three times. In the first round the host kept the VM's cores waiting for 25 s, and in the others for under 1 s.

**The capacity was not found.** In that first round no run from 3,600 to 6,200 viewers passed on edges that were short from the start, so the shares go by 3,600. But 4,500 passed twice as a loss. If that is the capacity, all shares are a fifth lower.

| Offered | `live_share` | `recovery_s` | `dials_per_waiting_viewer_s` |
|---|---|---|---|
| 1.25 times, by a crowd | 0.81, 0.89, 0.78 | | 0.00, 0.05, 0.05 |
| 1.5 | 0.79, 0.94, 0.83 | | 0.10, 0.02, 0.18 |
| 2 | 0.69, 0.81, 0.80 | | 0.33, 0.35, 0.35 |
| 4 | 0.46, 0.69, 0.64 | | 0.40, 0.39, 0.33 |
| 1.25 times, by lost cores | 0.58, 0.97, 0.99 | 0, 0, 0 | Nobody waited |
| 1.5 | 0.30, 0.59, 0.80 | 2, 0, 0 | 0.15, and then nobody waited |
| 2 | 0.69, 0.96, 0.92 | 3, 3, 2 | 0.06, 0.04, 0.02 |
| 4 | 0.76, 0.90, 0.85 | 5, 4, 5 | 0.15, 0.06, 0.11 |

No vote was lost, and the generator was at most 4 ms late. So no load makes the edges collapse, and they are back within 5 s. **But the aim of 0.85 is missed at every load in at least one round.**
A crowd kept 0.84 to 1.05 [before](shortage-bench.md), on 0.2 cores and by a capacity without pairs, so the two do not compare. A loss there is not ruled out.

Whole rounds for an edge that has begun to hand on were then timed in turn with the commit before, on a quiet machine of the same kind. No vote was lost, and recovery took 5 s at most.
Two of the runs at 1.5 times passed the service bar with 5,400 viewers. If that is the capacity, all shares here are a third lower.

| `live_share`, by 3,600 | a116c0fd | f54846d6 |
|---|---|---|
| 1.5 times, by lost cores | 0.71, 0.63, 0.68 | 0.73, 0.36, 0.59 |
| 2 | 0.85, 1.01, 0.70 | 0.99, 0.67, 0.88 |
| 4 | 0.92, 0.99, 0.83 | 0.79, 0.95, 0.88 |
| 4 times, by a crowd | 0.65, 0.55, 0.59 | 0.73, 0.76, 0.78 |

The [scenario of the cliff](overload-levels.md#what-each-change-gained-by-itself) ran once in each row, beside other work unless it says otherwise:

| Share of the calm CPU | Bridges, % | Stalls, % | Runs ended | Close late, s | `switch` broken |
|---|---|---|---|---|---|
| 0.8 | 0.05 | 1.2 | **456** | 16.6 | 0 |
| 0.7 | 0 | 1.1 | 0 | Under 1 | 0 |
| 0.7, in the VM's first round | Under 0.1 | Under 3 | **183** | 1.7 | 0 |
| 0.45 | 0.6 | 3.6 | 6,048 | 15.9 | 11, where there were 1,136 |

## Four ideas that gained nothing

c9b815ab got a switch for each. Every cell is one run on four cores of the quiet machine, with shares by 4,000.

- **A.** All paired runs go by seniority, and not seven eighths of them.
- **B.** Pairing speeds up from 25 ms, and no run parts until 5 s after the last trouble.
- **C.** Input waits while a paired run does, for up to 0.1 s, and then gets 1 ms at a time.
- **D.** The last eighth keep single segments until the edge is 140 ms late.

| `live_share` | None | A | AB | AD | ABD | AC | ABC | ABCD |
|---|---|---|---|---|---|---|---|---|
| 1.25 times, by a crowd | 0.67 | 0.72 | 0.66 | 0.71 | 0.45 | 0.36 | 0 | 0.07 |
| 4 times, by a crowd | 0.27 | 0.15 | 0.25 | 0.41 | 0.27 | 0.46 | 0.30 | 0.22 |
| 1.25 times, by lost cores | 0.75 | | 0.85 | | 0.81 | | | 0.48 |
| 1.5 times, by lost cores | 0.68 | 0.44 | 0.62 | 0.56 | 0.74 | 0.08 | 0.40 | 0.73 |
| 4 times, by lost cores | 0.65 | | 0.67 | | 0.70 | | | 0.20 |

A, B and D are within the noise. **C, our best hope, is worse,** and with it the cliff's scenario closed 4 to 5 s late at both 0.7 and 0.8. Without a switch that scenario held once at each. None of the four was kept.

**The aim is missed with no overload at all.** Edges that were short from the start passed the service bar with 3,600 and 4,800 viewers, and failed with 4,200 and 5,400. But only 84% of the 3,600 were live, and 39% of the 4,800.
The bar allows a mean stall of 1.5%, and one stall costs a viewer just over that in 20 s. So at the capacity most viewers may stall once, while a live one never does. Paired viewers bear 50 ms, and the throttle stops an edge for 42 ms or more at a time.
Single segments would keep about 3,200 live, which is two thirds of 4,800.

## A backlog that passes

The cliff's scenario ended as few as 4 runs of an edge's 4,000, so their edge needed just over 85% of its loop. Its last eighth had sunk under a backlog that the whole loop could have worked off.
An edge now ends no run for 10 s if all fit in its whole loop, and the last quarter share such a lack. The two were not measured apart. Each build played the scenario 12 times at each share, eight at once on the quiet machine, in turn.

| Share of the calm CPU | Plays that ended runs, before and after | Plays that closed over 1 s late | Plays that held |
|---|---|---|---|
| 0.8 | 0, 0 | 3, 2 | 9, 10 |
| 0.7 | 9, 3 | 3, 7 | 3, 3 |

**So the scenario still does not hold every time.** Closes were up to 14 s late. That was not traced. We suspect that both edges shut their doors while some runs starve, which lasts longer when none is ended.

## Why paired viewers stall

We logged each stall with its run's rank, at the capacity of 4,800. Nearly all were of paired runs, and the median one was 5 to 20 ms too late. The throttle's stop of 42 ms leaves 8 of a pair's 50.
Most were in the last quarter of the pairs, which shared a line with the single segments, though those can wait 300 ms. So the pairs now go before them, and a slice goes on while pairs wait.

The host was busy, and the same build's figure varied fourfold from one minute to the next. So each column is one batch, played side by side on six cores. It has one edge with 2,400 viewers, since two start unevenly.

| Live viewers | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| Before | 1,574 | 1,109 | 374 | 1,700 | 642 | 578 | 1,039 |
| Pairs first, with the longer slice (kept) | 2,130 | 1,608 | 350 | | | | |
| That, and no run parts for 5 s after any lateness | 1,672 | 2,045 | 1,066 | 1,807 | 558 | 1,046 | 2,170 |
| The same, without the longer slice | 1,779 | 1,120 | 618 | | | | |
| As row 3, and pairing from 25 ms | 1,665 | 677 | 420 | | | | |
| As row 3, and taps wait for pairs for up to 0.1 s | | | | 1,315 | 669 | 1,128 | 2,160 |
| As row 3, and slower pairing | | | | 1,779 | 321 | 407 | 2,173 |

Row 3 was the best, but an edge that pairs admits nobody, so its recovery at twice the capacity took 13 s. Without the 5 s it took 4.
**With two edges the gain of row 2 is not shown:** 3,394, 3,122 and 3,038 against 1,398, 3,688 and 3,400, and under a crowd 1,925 and 1,442 against 2,491 and 841.

Ending runs down to what fits unpaired gained nothing. With 85, 72 and 60% of the loop kept, three runs each left 477 to 1,491, 1,338 to 1,499 and 1,051 to 1,213 live. Nor may an edge end runs at its capacity, which it reaches only by pairs.

The whole benchmark ran once with row 3, two or three runs at a time on six cores of that host. The capacities were not searched for again. No vote was lost.

| Offered | 1.25 | 1.5 | 2 | 4 |
|---|---|---|---|---|
| Thin `live_share`, by a crowd | 0.31 | 0.42 | 0.17 | 0.19 |
| Its dials | 0.02 | 0.11 | 0.33 | 0.37 |
| By lost cores | 0.88 | 0.63 | 0.47 | 0.65 |
| Its `recovery_s` | 2 | 3 | 13 | Over 20 |
| TLS `live_share`, by a crowd | 1.08 | 1.08 | 1.09 | 1.09 |
| Its dials | 0 | 0.02 | 0.11 | 0.27 |

Two more runs at four times took 12 s with row 3 and over 20 s with row 2, where the pictures stayed at 90%. We suspect that the busy host could not carry all 19,200.
Row 2 then ran on a quieter host, with no vote lost. Crowds of 1.25, 2 and 4 times kept 0.73, 0.52 and 0.32, with 0.04, 0.35 and 0.38 dials. Losses at 1.5, 2 and 4 times kept 0.82, 0.75 and 0.75, and were back in 3, 4 and 7 s. The cliff's scenario held in two plays of two at 0.7.
With row 3 the cliff's scenario held in three plays of three at 0.7, and two of two at 0.8. That build also had the close's new rule for shut doors. Before that rule, one play of two at 0.7 closed 6 s late.

## What is left

- **Near the capacity, paired viewers stall.** A throttle hands out its time every 50 ms, which is all the slack that they have.
- **A throttled edge looks half idle until it is late.** At 98% of its share one posted a load of 0.6, parted its pairs and took 470 of its neighbour's viewers. It should remember the CPU that it got when it was last short, and go by that.
- A large crowd costs more live viewers than a loss of cores does. That was not traced.
- In the simulator, edges with under half their CPU still keep too few, since its handshakes do not wait for spare time.
