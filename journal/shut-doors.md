# Which shut doors hold a close

## The problem

On 64 machines, 1,392 of 11,438 closes were over a second late, and one by 55 s. For 610 of those that were over 3 s late, the last cause in the log was an edge that turned clients away.
Within a minute of a loss or an overload, any such moment at any edge of the battle began the 4.5 s of quiet again. A wide battle is on hundreds of edges, and always has had a loss.

The logs name 2 to 8 such edges a second during the run, and 55 to 65 of 362 in the two seconds after the last close. They bunch by machine. The worst seven neighbouring machines had 19 of their 42 edges named.
A log names only the door that came last, so these are lower bounds.

## What a shut door costs a voter

With a vote open, a client gives an edge 0.6 s at most and dials the next, of five named ones and eight spares. So a door that ignores it is no worse than a dead edge, and the close has never waited for every dead edge.
The 4.5 s allow for five turns. A rationed door also lets 50 clients a second in, or more.

## The options

| The close waits | Why not |
|---|---|
| Only while a voter is unheard | The old rule for overloads. A large audience always has one, and a first gift is in no roster |
| Only while a voter who was handed on or stranded has arrived nowhere | The same. Some of those have closed their apps, and look just like one who is kept out |
| While a share of the battle's edges is shut, counted in the marks | It hides a small region whose edges are all shut. And a small battle calls too few edges for a share |
| While half of a neighbourhood is shut | The 64 machines came close to that with a sixth of their edges shut, and one neighbourhood holds all wide battles |
| **While two thirds of a neighbourhood are shut or down** | Chosen |

Five named edges lie on five of seven neighbouring machines, so it takes about two thirds of those machines' edges to shut them all. An edge whose door turns clients away tells those edges twice a second, and says nothing otherwise.
In a wide battle the named edges are drawn from the whole fleet. But then every neighbourhood reports, and one of them passes two thirds well before the fleet does.
A witness now also needs an open door. That covers a small battle whose five edges are all gone or shut amid open ones.

## What it gains

In the simulator, 126 voters tapped on 42 edges of 21 machines. Three edges died between 3 s before zero and 2 s after, and random others ignored every dial for 10 s. Each share had 20 seeds, with screens 0.5 s and 4 s behind.

| Edges shut or dead | 15% | 25% | 35% | 45% | 55% | 65% |
|---|---|---|---|---|---|---|
| Closes that waited for the doors, of 20. The old rule waits at any share | 0 | 0 | 1 | 3 | 17 | 20 |
| Timely votes lost | 0 | 0 | 0 | 0 | 0 | 0 |

## Viewers who are handed on

A model-made review found timely votes that the old rule had kept. A dead edge brings 4.5 s of quiet, but a hand-on brings none. Six edges had 1,800 voters with screens 4 s behind, and one handed 90 on from 2.2 to 3.2 s after zero.

| A client is kept out while | Plays that lost votes, with 2 of 6 doors shut | With 3 |
|---|---|---|
| Any door is shut | 0 of 9 | 0 of 9 |
| Two thirds are | 0 of 9 | 4 of 9, with up to 7 voters |
| Half are | 1 of 18 | 0 of 18 |
| **Two thirds are, or an edge hands on beside any shut door** | 0 of 18 | 0 of 18 |

That first rule went by the edge: any hand-on there began the quiet time of all its battles again. In a wide battle some edge always hands on, so its close could wait for good.

## Voters who are on their way

Two thirds rest on chance. With a quarter of all doors shut, one mover in 16,000 meets seven of them in a row, and a lost edge has thousands. 0.10.0 kept those votes.
A model-made test then found that an edge that drains lost votes beside shut doors, in 17 of 200 random plays, as it had in 0.10.0. A drain was neither a loss nor an overload.

| Option | Why not |
|---|---|
| Let a mover past the gate | The gate sees only a SYN, which shows no pass. A port for movers would need new clients, firewalls and proxies |
| Open all doors after a loss | The crowd comes in too, and takes an overloaded edge's last time |
| Any door, while any voter is missing | A real audience always has one. The load generator has none, so it would have looked good |
| Any door, for one round of a client's 13 edges | Still chance, if less of it |
| **Any door, while the very voters who had to move are unheard** | Chosen |

The roster already knows whom a lost edge had, and the passes say who has arrived. So the close first waited like this, while any voter was unheard:

| Who has moved | Doors that count | For |
|---|---|---|
| A lost edge's voter who has arrived nowhere | Any of the battle's | As long as one is shut, as in 0.10.0. That is a spell by the promise's own words |
| One who was sent on before it was heard to the end, by a drain or for load | Any around that edge | 4.5 s from then |
| The same, within the last minute | Two thirds | As long as they are shut |

Voters are heard to the end a second before the close is due, so later hand-ons hold nothing. And an edge that only evens out the machines leaves a closing battle's voters alone.

| Story in `ShutDoors` | Before | Now |
|---|---|---|
| A lost edge's voter knows only the 3 shut doors of 14 | Its votes are lost | They count, and the close follows its arrival |
| Another battle's viewers are handed on beside a shut door | The close is 3.9 s late | Under 1 s |
| An edge drains amid shut doors, in 200 random plays | 17 lost votes | None did |

## The very movers

That rule alone failed a run on 64 machines: a wide battle closed 5 s late. Some robbed machine always hands on, its own doors are shut, and some voter is always unheard.

| Rule | A rehearsal of that run on one machine |
|---|---|
| Any unheard voter, after a hand-on beside a shut door | Failed 4 of 4, with finals of 5.2 to 5.9 s |
| Marks carry the movers' numbers, and the wait ends when their passes have closed them | Failed 4 of 4. A few movers always have bad links |
| **The same, and only if an edge that their Goodbye named is shut** | Passed 5 of 5, with 2.2 to 2.4 s |

Each mover is now judged by its own named edges. If half the doors around are shut, all of the last minute are awaited. Closing battles are handed on last.
A lost edge's voters are awaited at any door for one round of a client's edges, about 15 s. A real edge always has one who never returns, and a whole minute would have made such a result `forced`.

Our mistakes, which tests in the simulator found:

- The roster learns of a mover before its votes are decided, so a close that followed at once lost them. It now goes on 0.3 s later, by new marks.
- The numbers went with an edge that exited after its drain, which lost votes in 23 of 593 plays. Its parent now keeps them, and a leader that has any tells the next of a loss.
- An edge that its fleet file drains was nobody's neighbour, so no door told it that it was shut.

## What is left

A mover who meets only shut doors while most are open still rests on chance: after 15 s if its edge was lost, and otherwise if its named edges were open. So does a sender who is in no roster.
One who is sent to a shut door and never returns makes a close up to 4.5 s late with no spell.

On 64 machines the rule did not save the next run's closes. About 20 neighbouring machines were overloaded together, their doors were mostly shut, and the cells there closed up to 34 s late. Nearly all others were on time.
A client's spares lie beyond such a stretch, so the wait could also ask that far doors be shut. That was not built: a back end may have no spares, and such a stretch fails a run by its joins anyway.
