# Why a final is late after a lost edge

## The problem

If an edge with a stake is lost in the grace, the close waits 4.5 s from when the stage notices. `top-battle-machines.toml` cuts a machine off 0.2 s before its close, so the close is 5.5 s late, and the final shows after 6.4 to 6.6 s.
The service bar allows 3 s. From the close as it came, the final took 1.3 s at p99 and at most 1.84 s, in nine runs at scale 0.05 with 500 ms segments.

## What was tried

The [roster](roster.md) knows who has been heard to the end, so a loss after that should not matter. Three rules were built into `Close::step`, as throwaway code:

```cpp
hear_from_ = schedule.due - (trial == 2 ? 4s : deadline::kLastTap);
const bool all_heard = now >= schedule.due && (trial == 3 || staged_.roster.count(zero)->unheard == 0);
const bool complete = signed_off && (all_heard || (witnessed && settled && !awaits_clearings()));
```

The second stands for a client that says when its own screen has shown zero. It clears everybody 1 s after zero, which is about the best that such a client could do.

| The close comes on time | Final in that scenario at 0.002 | Simulator: the close is late by, if an edge is cut off 3.9 or 4.8 s after zero | A first vote over HTTP that met that edge | Of 204 tests of the close |
|---|---|---|---|---|
| **Only without a loss** | 6.42 s | Over 2.4 s | Counts | All pass |
| 1. Also once nobody is unheard | 6.42 s | 0.73 and 0.00 s | **Lost** | 25 fail |
| 2. The same, with early clearings | 6.42 s, twice | 0.03 and 0.00 s | **Lost** | 29 fail |
| 3. Always | 1.57 s | Not run | Not run | Not run |

The generator fell behind in three of these five runs, which shared five cores. That does not move a close by seconds. At scale 0.001 rules 1 and 2 gave 2.0 s, and we first took that for a success.
But three voters were still unheard there, so neither had fired. Probably the lost machine had no stake.

## Why the wait stays

- **The rules do not fire where they are needed.** The count may be too high, and after the scenario's first fault it stayed at 3 of 2,496. In the unscaled battle the roster keeps a sample of the names, so most movers stay unheard.
- **Where they do fire, they lose a timely vote.** A back end's gift, or an HLS viewer's vote, can be the first that any node hears of its sender. If it goes to an edge that has just been lost, no node can tell that history from one without the vote.
  The promise gives such a sender 4 s of a late screen and 3.5 s to move, so a close that is under 2.5 s late breaks it. With 1.3 s for the final's way, the limit of 3 s cannot be met.

`LateLoss.*` keeps that vote.

A fourth throwaway rule counted the 4.5 s from the first call that the edge left unanswered, and called the witnesses before any loss. In `Witnesses.LetTheFinalCome*` the close was then 3.75 s late in place of 4.50 s, which is still over 3 s.
45 tests of lost edges and HTTP voters passed with it. It was dropped, since it takes 0.8 s from senders who must move and still misses the limit.

## Once everybody has spoken

The first reason fell when edges began to [number their voters](edges-keep-names.md): the count is exact at any size, and a viewer on HLS is in it before its first vote. Only a gift can still be the first that any node hears of its sender, and the platform's [sign-off](../docs/integration.md#signing-off) covers that.
So rule 1 is now in force for a battle whose platform has signed off. It closes as soon as no voter is unheard, and the edges that are left have settled their votes.

| An edge loses power before the close, by | 2 s | 1.1 s | 1 s | 0.6 s | 0.2 s |
|---|---|---|---|---|---|
| The close is late by, in ms | 195 | 195 | 3 | 294 | 794 |
| The same if the shard's leader dies with it | 195 | 26 | 94 | 544 | 944 |

That is `Witnesses.AreNotNeededOnce*`, in the simulator. Without the sign-off, the loss at 1 s makes the close 4.5 s late. One unheard voter also brings the whole wait back, since it may be on its way with a vote. A large real audience nearly always has one.

`top-battle-machines.toml` sends gifts until its close and never signs off, so it is unchanged. Meeting 3 s there would take the gifts that `LateLoss.*` keeps.

## Which closes fail the runs

The report now lists slow finals by battle. These runs had four cores and the default segments. Each row is one run, and those at 0.002 had too little CPU for any other figure.

| Scenario and scale | `final_p99_s` | The battle behind it | Its close was late by |
|---|---|---|---|
| `peak-faults.toml`, 0.002 and 0.001 | 3.98 and 3.98 s | Rank 13, due 1.9 s after the first fault | 3.5 s |
| `peak-machines.toml`, 0.001, three runs | 3.98, 1.10 and 1.34 s | The same, in the first | 3.5 s |
| The same on ten rehearsed machines, 0.0006, at 500 ms | 4.49 s | The same | 3.5 s |
| Both with `timed_share = 1`, 0.001 | 7.31 and 6.29 s | Rank 1, due 0.2 s after the second fault | 5.6 and 5.5 s |

Each awaited the quiet after a lost edge. Rank 13 has 1.1% of a small run's finals, so such a run fails whenever the lost edge has one of its viewers. The battles' IDs decide that.
At the whole peak it has 0.7%, and few of the machines.

**No rule that keeps every timely vote can pass these runs.** A tap is timely until 1 s before the close, and a sender that meets the lost edge then has 3.5 s to move. So the close may not come under 2.5 s late, and the final takes 0.5 s more at the median.
A rule can only shorten waits that stay over the limit. We worked these out, and built none:

| Rule | Rank 13's final | Rank 1's | What it costs |
|---|---|---|---|
| **4.5 s from when the stage gives the edge up** | 4.0 s | 6.1 s | |
| From its first unanswered call, but never under 2.5 s late | 3.2 s | 5.3 s | The witnesses must be called before any loss, at every close |
| 4.2 s from that call, the least that a viewer's move fits into | 2.9 to 3.1 s | 5.0 s | The same, and first votes over HTTP |
| A stake ends 0.4 s before the close, once the edge's votes are settled to then | 4.0 s | Now and then on time | Votes that meet a lost packet |

## Closes that missed cuts make late

The whole peak's final of 3.56 s was probably of another kind. Its eighth battle is timed and has 1.2% of the finals, and its leader seems to have missed cuts for three seconds while viewers were seated.
Each missed cut holds the countdown, so that close would be about 2.5 s late, as the figures need. The records are gone, so this is a guess. A [robbed member now leads nothing](robbed-machines.md#members-on-robbed-machines).

| A missed cut could cost no time if | Why it was not built |
|---|---|
| The next cut's countdown jumped | It is the right cure for gaps under a second. It needs a field in the cut's entry, so a new format, and three checkers demand that the countdown falls by one |
| The missed cut were made at once | Its viewers would be a segment further behind for 20 periods, and their taps as much slower |
| Later periods were 4% shorter | Each repaid period holds every tile once, and takes 4% of the bitrate cap's 10% |

Missed cuts are not what fails `StolenCoresAtAClose`. In 16 simulated plays with stalls of up to 0.8 s, 15 had a close that was 1.0 to 2.0 s late, and no clock had stood still for over 0.31 s.
They awaited the last votes of edges that stall, behind relays that stall too. Those votes lie unread in the sockets, so the wait must stay. With stalls of up to 0.5 s and 500 ms segments, none of 16 plays was too late.

## A robbed machine at a wide battle's close

A quarter of the peak then failed by its final alone, at 5.7 s. The report named rank 2, whose close had awaited voters at shut doors for 5 s while one robbed machine handed viewers on.
Six rehearsed machines with two edges each showed the same in 30 s: 12,000 viewers of six battles, 2% of them slow or stalling, and one machine at 0.6 of its CPU from 4 s before the close.

| [The close waits](shut-doors.md) | Runs that passed | The latest close | `final_p99_s` |
|---|---|---|---|
| 4.5 s after a hand-on beside any shut door | 0 of 4 | 4.2 s | 5.2 to 5.9 s |
| The same, but only until those movers have arrived | 0 of 4 | 3.7 s | 4.9 to 5.3 s |
| **The same, if an edge that was named to them is shut** | 5 of 5 | 0.8 s | 2.2 to 2.4 s |

The second gains little, probably since some mover is always stalled. With an edge lost 13 s before the close in place of 18 s, and a second one slow, the last rule failed four runs of four. It awaited the lost edge's voters for up to 2.9 s.

## Against 0.10.0

A shortened `peak-faults.toml` at 0.0006 with no timed battle was played on seven seeds, each release in turn. The finals' p99 was 1.11 to 1.49 s with 0.10.0, and 1.08 to 1.39 s with this release but for one run of 2.03 s.
In that run the first fault's edge had 59% of the viewers, where 0.10.0's had 29%, and votes took 1.47 s. Four longer runs whose edge had over 40% looked alike. We guess that its viewers came back late, and that their players were still behind at the close. That was not traced.
