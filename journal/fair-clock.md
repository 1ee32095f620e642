# A clock that is fair to viewers

The countdown was 2 s short of `voting_s`, and the battle closed by its timeline whatever else happened. On real processes, viewers 2 s and 4 s behind
lost 22% and 100% of the votes of their last second. A tally outage of 10 s across the close lost 45 to 62% of the timely votes.

The rule is now a full countdown, a grace of 5 s, and a clock that stops while votes cannot be taken. The hard part is knowing when that is.

## When may the battle close?

| Rule | Outcome |
|---|---|
| Unless the bar is stale (badffb8) | The bar says nothing about edges: with all of them out, the auditor saw 167 of 471 timely votes closed |
| A longer grace | Not built. Any fixed length has a last half second, and the grace is in platforms' contest rules |
| Once each lane and an edge have answered a probe (0.2.0) | The probes went from the stage, and votes do not. With edges and relays parted from the tally, about 1,900 timely votes were closed. One link between two leaders, which votes go round, made a close 60 s late |
| Once a blank vote has gone through an edge to each lane and back (da3eeb6) | It passed every pair of broken links. But the way back waits for the stage's confirmation, for 550 ms at most. A lag of 150 ms thus stopped the clock while every vote was being counted, and a close came 2.2 s late |
| Once a blank has gone through an edge and each lane to the stage | Chosen. That is all the way that a vote needs to be in the final. In the same lag no clock stops, and 18 simulated closes were at most 0.43 s late |

A blank comes with the lane's counts, so the close has every vote that reached a lane before it. `spec/close.pml` checks that in 14.6 million states, and finds the
fault if a new session need not begin with a whole report.

Blanks are cast all through a battle, four a second for each shard and lane. In a simulated fleet of 32 machines that is about 50 batches a second on each machine.
We weighed a blank for each battle, which at the peak would be about a million a second. The close takes any blank from its last half second and asks for none of its
own, so an undisturbed one came within 3 ms of its time.

At first the stage left an edge whose blank was overdue. The next had yet to dial the tally, which turned a lag into a break and made a close 2.9 s late. Now a second
edge races the first.

## Edges do not complain

The design had an edge tell the stage that its votes are unanswered, and the stage wait for edges that fall silent. For a battle on 1,000 edges, both need a tree
that merges the reports and outlives the same broken links as the votes. And one edge that stays cut off would hold the close for as long as its viewers tap.

But whoever can hear a complaint can take the votes. So the stage runs the relays' merger, and is an edge's last way. With any two kinds of link broken that spare the stage's
own to the edges and the tally, 105 simulated closes were at most 0.28 s late. Without that way the same stories lose no vote either, but their clocks stop. An edge that
reaches nobody cannot complain in any design, and its viewers move within the grace. With three of four edges silent, 12 closes were on time and lost none of 970 votes.

`BatchSender` remembered one failed relay, and each hop took up to 700 ms to give a batch back, so trying every way in turn would have outlasted a vote's patience. Now
copies of one late batch race, on a budget, and nothing is given back. The budget began at 20 copies a second. We cut it to 2, suspecting the copies in two seeds whose full links
never recovered from a blackout. It cost the stories nothing, but cured neither seed.

## What a break costs

In 0.2.0 every interruption began the grace again, and only stopped cuts were charged to the 60 s. An orderly handover cost 5.6 s, and a flapping member 240 s. Now each cut carries
the battle's age and the wait that is still owed, so a new leader inherits both. A handover costs 50 ms, and a story with 80 s of outages and flapping leaders closes 64.0 s late.

The wait after a break was first 1.5 s at least. A lag of 208 ms for 0.9 s then made a close 2.1 s late, for a break that was barely one. It now grows from nothing.

We had thought that no node can measure time without a stage. Any member that kept running can. Only after a restart of the whole cell is the wall clock needed. It is
believed for a minute at most, and not at all beyond two, so a clock that is an hour off costs nothing.

A stale bar no longer stops the clock, and a bar whose blanks arrive is not called stale.

## What we missed

While the clock stands still, viewers see time left and go on tapping. After 55 s each had about 280 open votes, and resends counted against the limit of 30 a second.
Random seeds and the auditor found that the grace could not drain them, and `FairClose` lost 429 timely votes in one run. Resends are no longer charged.

A new leader took a second to notice an outage of the tally that had begun before its election, and its countdown ran meanwhile. The auditor found that. Missed cuts now
begin a break that only a blank ends.

## Checks

`FairClose` starts each kind of outage at four moments, from 6 s to 1.1 s before the close, with screens up to 4.5 s behind. `ClosePaths` breaks seven kinds of link, alone and in pairs,
in fleets of 4, 16 and 48 edges. Four planted bugs fail them:

| Planted bug | Effect |
|---|---|
| `close-without-proof` | Loses 28 timely votes in each of four stories |
| `no-wait-after-a-break` | Closes too early in seven stories. It lost no vote there, because the clients retry within a second |
| `missed-cuts-are-free` | Closes over 65 s late |
| `no-way-through-the-stage` | Closes late when edges and relays lose the tally |

Entries of formats 1 and 2 replay with their own rules. A battle of 0.1.0 that is running at the upgrade gains the 2 s and the grace at its next cut.
