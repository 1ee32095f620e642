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
