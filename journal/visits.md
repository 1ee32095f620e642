# Visits tie a voter's runs together

The [roster](roster.md) of 0.9.0 guessed from counts and flags under a token's name which run a goodbye belonged to, and took a WebSocket's close code and pong for the viewer's word.
Model-made tests found a dozen ways to lose a timely vote with 0 unheard voters. The frame stayed: enrol first, report absolute values, and keep the count apart from the wait.

- A client draws a *visit*, and shows it at every edge. Each edge counts a run for it, and the stage counts the runs of one visit as one voter. Dropping a name from the sample can then only raise the count.
- Only Leave, an Echo to the last Probe, a sign-off or a ban clears a run.
- A first plan had the client say in a Report that it had seen zero. That leaves out sockets that only vote, and a picture that lags its segments may still show time. So the edge asks, 4 s after zero.

`spec/roster.pml` now has a second Join, a proxy's frames, a sign-in and a clock that stops. It holds in 7.2 million states, and catches nine planted bugs.

## Costs

Format 10 adds the visits to a roster's entries, and spectators to its summaries. An edge with only spectators now reports every 2.5 s too.
The count errs on the high side for clients of 0.9.0 that move or close their page, and for all movers in battles from before the upgrade was finalized.

## The wait

These are the 3,600 battles of `RandomCloses`. None stated too few unheard voters under any of these rules.

| Rule | Of 3,000 harsh battles, lack a vote | Of those, `forced` | Of 600 calm ones, `forced` |
|---|---|---|---|
| 0.9.0 | 863 | 464 | 59 |
| **With visits** | **863** | **464** | **59** |
| A lost edge is awaited for any missing voter | 849 | 493 | 59 |
| Those who leave after zero count as heard until then | 909 | 446 | 58 |
| Fewer and older goodbyes show that an audience drains | 868 | 463 | 57 |
| A ping after 2 s of quiet, in place of 9 s | 927 | 439 | 5 |

The fourth row cures `VotersWhoVanishOneByOne.DoNotHoldTheCloseIfTheRestLeaveAtZero`, but loses votes in 46 more battles. So it was not kept, and nor was the fifth.
Voters who put their phones away send the same packets as voters who are cut off and tap, which is none. Any rule that waits for the second forces the first.
The last row gives the stage more to go by, but loses votes with today's thresholds. It was not tried with wider ones.

## One silent edge

In one history an edge reads a vote and is cut off for 30 s, and its voter goes. In another the edge loses its power, and the voter goes without a vote. Every other node sees the same in both.
The first needs a wait of 30 s. In the second the close may be 7.5 s late at most. So no rule keeps both promises.

The third row above is that wait. It saved votes in 14 battles, and made 29 more a minute late and `forced`. In a large battle some voter of a lost machine always stays away, so it would force every such close.
The rule therefore stays at four voters and a quarter. A silent region is always awaited, since its loss may delay a close for as long as it lasts.

## Full doors without a loss

An edge that turns a client away does not learn its battle. If that held every close at that edge, one crowded battle would delay all calm ones, which must close within a second.
So doors count only within a minute of a loss, and a first vote that meets full edges with no fault can still miss the result.
