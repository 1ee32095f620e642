# Work waits where it is

## The problem

At half load, a hiccup of one second filled the stage's or the mixers' links until the run ended. Five scripts showed it on real processes, with a network namespace and a limited link for each machine.
In each, something that was late caused more work.

| Loop at `be0676a` | What grew | Then | With windows, three runs |
|---|---|---|---|
| 80 battles on five mixers, which lose the stage for 1 s | Each standby drew its battle's chunks | 36% of the pictures, for good | All, and the link at 1.04 to 1.05 times its level |
| A stage cell at 60% of its links, and a lag of 1 s | A copy went to one more member every 50 ms | Links at 1.56 times their level, 12.8% stalls | 1.02 to 1.03, no stalls |
| One mixer loses the stage for 14 s | Every missed cut was queued with its chunks | 1,443 resets, 11% of the pictures | None, all |
| 100 finals at once, for a back end that stores 8 a second | 16 posts for each shard timed out in its queue | 1,240 posts for 440 finals | 439 posts, the last final still to come |

## What was built, in order

Each row adds to those above. The figures are single runs. *Mixer links* are the first script's, at 85% use. *Mixer loops* are the simulated `mixer_cpu_and_mixer_loses_stage_for_1s`, at 60%.

| Commit | Change | Gain |
|---|---|---|
| `3924f90` | Standbys follow headers only. Windows for copies, searches, cuts and posts. Cuts over 1.05 s old are skipped. A route outlasts a silence | All four scripts pass. Mixer links: still full 33 s later, with 74% of the pictures |
| `4ed5616` | A held-up battle sends only its newest cut, older ones yield, and a fetch lapses | Mixer links: all pictures after 7 s |
| `43aa866` | One ping at a time carries all questions to an upstream | Mixer loops: questions fall from 1,100 to 140 a second, and moves rise to 100 a second. Still full |
| The same | A slow upstream is left only on the budget | They heal in 11 s |
| The same | A relay answers for its own race | 7 s, but 9 s after a change that only reshuffled the random numbers |
| `6157da2` | Edges wait for such a relay without limit, and returns draw on the budget | Moves fall from 201 to 90. No quicker |
| The same | After a common outage, an upstream gets as long again before it is left | 25 moves, and 5 s |

A cut's window needs answers, so a mixer confirms a mark after each 64 KB. Segments have none, since that would add packets to every segment's way. TCP's window serves there, and a push is left out while the last is unsent.

## Quick failover against calm recovery

These are simulated. Each variant was switched on in one program, and not kept.

| A further copy of a chunk goes out | A member freezes: a chunk is taken after | A member has a tenth of its link: chunks lost a second, of 480 | Links 85% used, after a lag of 3 s |
|---|---|---|---|
| Never, while the link is healthy | 360 ms | 52 | Level after 3 s |
| When its window is full and others are quicker (`4ed5616`) | Not measured | 0 | 30 to 60 extra copies a second for good, and in one seed a full link |
| When it has stopped answering, or alone has held the chunk up for 250 ms (chosen) | 85 ms | 0, measured at a sixth | Level after 5 to 7 s, in three seeds |

The hedge costs a few seconds of healing on a nearly full link, and without it one sick member spoils every feed of its cell. So it stays.

| A stream races an upstream whose link is healthy | Longest wait if a mixer cannot reach the stage | If a relay cannot reach the mixers | Strikes that heal with mixer loops at 60%, and at 85%, of 21 |
|---|---|---|---|
| Never | No picture | 1,330 to 1,490 ms | 20, 17 |
| By the table in `race.h`, with no budget | 490 to 590 ms | 490 to 660 ms | 21, 17 |
| With the budget (chosen) | The same | The same | 21, 17 |

Waits are of ten seeds, and 500 ms is on time. Races cost nothing here once they are damped, so they stay. The budget made the difference when it was added, and the later rules hide its gain in this test.
It stays because it bounds what those rules do not foresee.

## Rings of relays

After a change of the fleet, a relay could move to a new parent that still drew the rendition through it. Only a race broke the ring, and 5 of 200 seeds lost pictures. Letting relays answer for their own races made that
far commoner. A count of hops cannot tell a ring from a return to a deeper parent, so relays tell each other their whole way when it changes. All 200 seeds pass.

## Wrong guesses

- That windows would be enough. A link that is nearly full spends its spare share on cuts that arrive too late, unless the newest goes first.
- That a window follows a flow's rate. It doubles with bursts, and grew to a whole second of cuts, all stale after an outage. That of cuts is capped at 2 MB.
- That a member with a full window is slower than the rest. When the sender's own link is the bottleneck, an unused member always looks quick.
- That half of the first round trip is a fair guess at a peer's clock. A dial is all on one side, and a mixer keeps a cut's age for good. That is the likely cause of one bridge that came 947 ms after its cut. Only subscribers guess now.

## What is left

- With mixers' event loops 85% used, a viewer who needs bridges costs about four messages for each segment in place of one. That is the likely reason why some strikes do not heal there, with races or without.
- On real processes with the stage's links 85 to 90% used, the picture returns after a lag, but 4 s too late, and about a tenth of the chunks are refused. Mixers' links at 85% settle in 4 s.
- A mixer cannot see how long the first cut of a session waited on its way.
