# The close calls the edges

Blank votes proved that one edge's way worked, and timely votes were lost at the others: about 450 of 700 when idle edges flapped and a serving one froze. In a model of 2,000 random histories,
blanks lost votes in 416, a watermark with a fixed deadline in 141, and calls with a deadline that moves in none. We built calls, and this page has what the real system added to the model.

## Marks

An edge answers a call with the call's stamp less the age of its oldest open vote. So it keeps nothing for a battle, compares no clocks, and a new leader's stamps cannot be taken for the last one's.

## What counts as a loss

The model's rules were safe but late. The simulator found each of these:

| First rule | What it cost | Now |
|---|---|---|
| A new leader is a loss | An orderly handover made a close 3.5 s late. With a leader that paused every 4 s, it was forced after 60 s, where 0.3.0 was nearly on time | Cuts carry the watchers and the last loss when those change. The next leader calls the same nodes, and only a missing one is a loss |
| A silent watcher is a loss | One broken link made a close 1.5 s late, though votes went round it. 2 of 600 seeds failed | A silent watcher with a stake is called through two relays, two edges and two stage members before it is given up |
| Detours wait for the link to be unhealthy | A relay that hears no other machine blames no link, so it took none | They start after 350 ms without a mark |
| A watcher that has not answered yet has a stake | An edge that only fetched one segment, and then froze, cost 2.5 s in 1 seed of 4,000 | Only if it watched before the calls began |
| A witness counts from the call that it answers | A thawed edge answered old calls, and its 4.5 s began before it woke | From when its mark is heard |

We also thought of letting a watcher that has moved cancel its loss. It may take 3 s to notice that its parent is gone, and the close would wait meanwhile, so we did not build it.

An edge's mark first passed over every vote that it had handed back. A model-made review pointed out that a line may stall on a full link, where no other edge does better. Such a line now holds the close.

## Losses that were none

On 64 machines, closes came up to 22 s late beside a machine that had lost half its cores, and others missed their limit by half a second. Each row is one change, measured by itself in the simulator.

| What counted as a loss | How it showed | Late by, before | Now |
|---|---|---|---|
| A node that stalls for over 0.8 s | `Stalls.*`, with stalls of 0.3 to 2 s until the scheduled close, or beyond it | Up to 3.5 s, or 14 s | Under 1 s, or 3.4 s. Marks say how long their sender has stood still, and a silence that this explains is taken back |
| The door of an edge that returns from a cut, and rations dials for a second | Closes came 4.9 to 5.5 s after the cut's end, in four real runs of four | 3.9 s | Under 1 s. Such an edge is no witness meanwhile, like one that is still cut off |
| A watcher without a stake that fails with the leader | A known issue | Over 1 s | Under 1 s. The next leader does not inherit it |
| An edge that fails within 0.75 s of telling a newcomer where to go | Probably the close that was 2.2 s late without a spell, in some local runs | 3.7 s | Under 1 s. Askers count towards a battle's width, but give no stake |

Taking back every silence that ends in the same process would have been simpler. But behind a cut link, votes wait for TCP's next resend or are on their way elsewhere, while at a stalled edge they lie in its sockets.
The first stall test failed in only 3 seeds of 40, because its viewers all left the stalled edge. It now has one who knows no other.

The stage's log used to name only the last kind of wait. It now lists each one with its node, which found the door at once. Two closes of the 64 machines were still open 8 s after the cut, and the old log cannot say why.
A load run now also records the dials that a battle's working edges ignore, and the edge of a viewer who has joined but has no picture yet. Both can be spells, which only the simulator saw.

Not mended: a lag of 220 ms in the grace still puts edges in doubt, so they ration dials. That made a close 4.4 s late without a spell, in a run from before ignored dials were recorded.

## Doors, hand-overs and old jams

With five of 64 machines at 30% of their speed, 20 and 98 closes were too late, and three in a later run. The stages' logs gave three causes. Each row is one change, measured by itself in the simulator.

| Cause | Late by, before | Now |
|---|---|---|
| After any loss in the last minute, one full door held the close, though all voters were connected | 7.4 s | Under 0.3 s. Once the roster has nobody unheard, only the witness's door counts |
| A new leader began its slots when it had learnt of the last cut | 0.84 s after eleven hand-overs and their returns, and 2.4 s with a lag of 20 ms | 0.07 and 0.38 s. Each member follows the slots by the cut of which it learnt most promptly |
| A newcomer in the grace brought its edge's old jam into the close, and only then was a witness sought | It missed 0.3 s | Under 0.3 s. A jam that ended 4.5 s before the battle came to the edge is no loss |

The third is our reading of two closes that awaited a witness with no fault near. The log does not prove it.

We had blamed missed cuts for the second, and planned to let the countdown jump over them. But the stages had counted hardly any, while their clocks fell a second behind. A jump would also break the rule that a countdown falls by one with each cut.

Our first cure took the slots from the battle's age, and gained as much. But an age that crosses a link errs on the old side, so it could have made a close early. A member's own observations cannot.

Never counting a full door, if a witness's is open, would have been simpler. But a wide battle's viewers fall back on other edges than its witnesses, and the close awaits no fewer than four missing voters.
So doors still count while one voter is unheard or anybody has asked for a playlist. A sender whom no node knows still gets 4.5 s, in which one of the five named edges takes every client.

## The countdown

It stops when a lane has been silent for a second. Followers vouch for a leader that the stage cannot reach, which blanks used to cover. A silent tally alone would not stop it while all edges are down,
which the contest rules promise. So a stage that hears no edge asks the home's edges for a sign of life.

## Left out, and the price

Votes that come after the deadline are not held back, so they count until the close, as before. How the close learns that voters cannot reach the edges is in [hearing-the-voters.md](hearing-the-voters.md).

The loss of an edge or a relay in the grace makes a close up to 5.3 s late. A screen may be 4 s behind, so a watcher's stake could end only in the last second of the grace, which would gain little.
A load run counts that delay against the time to the final on screen.
