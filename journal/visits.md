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
The last row gives the stage more to go by, but loses votes unless the thresholds are wider.

## Quicker pings

One run judged each battle's roster under 1,728 sets of thresholds. These rows are estimates from it, but for the first two and the one in bold, which were played.

| Pings in the last minute | An outage spreads over | A goodbye counts from | Lack a vote | Calm and `forced` |
|---|---|---|---|---|
| After 9 s | 6.5 s | 6.5 s before | 865 | 65 |
| After 2 s | 6.5 s | 6.5 s | 914 | 13 |
| The same | 6.5 s | 13 s | 872 | 15 |
| The same | 9.5 s | 9 s | 877 | 19 |
| **The same** | **9.5 s** | **13 s** | **854** | **17** |
| The same | 11 s | 13 s | 845 | 19 |

With [the goodbyes that refute a sign](bugs/calm-battle-is-forced.md), the bold figures became 851 and 21. Keeping the old thresholds for over 32 names made them **862 and 21**. With pings after 9 s, no set brought the last column under 59. The last row was not taken, since a longer spread lets a steady trickle outnumber those who stay.

## One silent edge

In one history an edge reads a vote and is cut off for 30 s, and its voter goes. In another the edge loses its power, and the voter goes without a vote. Every other node sees the same in both.
The first needs a wait of 30 s. In the second the close may be 7.5 s late at most. So no rule keeps both promises.

The third row above is that wait. It saved votes in 14 battles, and made 29 more a minute late and `forced`. In a large battle some voter of a lost machine always stays away, so it would force every such close.
The rule therefore stays at four voters and a quarter. A silent region is always awaited, since its loss may delay a close for as long as it lasts.

## What no rule can tell apart

In each row, every node that the stage can reach gets the same packets in both histories until the close is due. The first needs a wait of up to a minute, and the second forbids it. So no rule is right in both.

| A timely vote is held up | Its twin, with no vote missing | The close |
|---|---|---|
| Some number of people send their first votes to a cut-off edge that never had the battle | That edge is dead, and nobody votes | Does not wait. Otherwise any dead edge would force every close in the fleet. No count is true either, since the number can be any |
| Spectators or HLS viewers sign in and vote in a region that is cut off | The region is dead, and they have gone | Waits |
| A minority, a late returner or an idle HLS audience is cut off | They put their phones away | Does not wait, and counts them |
| A majority is cut off | It falls silent on purpose | Waits, and counts them |

For the second row we weighed passing over spectators who show a visit, since the protocol tells their pages to offer no vote before a sign-in is answered. But the client sends a vote that its app casts regardless, and an app may vote over HTTP.
[That case](bugs/cut-region-hides-new-voters.md) would lose its votes again.

Outside this proof lies a dead region whose viewers have all moved, but were over 1,024 at one edge, and so [not all listed](bugs/moved-spectators-are-forgotten.md). Listing all would only help if not one of them had gone.
