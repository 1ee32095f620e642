# A roster makes the close's answer true

## The problem

Timely votes could miss a result that was called `exact` and said nothing of it. Up to 0.8.0, one estimate decided both how long the close waited and whether its answer was true: a sample of 64 voters
([hearing-the-voters.md](hearing-the-voters.md)). The sample died with its edge, so a census kept it on the stage. The census died with the stage, so a turnout kept its size in the log. Four rounds of such patches left
four lines in the README, and each patch bred the next. Cut-off voters look like phones in pockets, so no wait can be right every time.

The sample also had a bug of its own. A socket kept its last pong across battles, so an audience that had just moved on seemed long silent, and a calm close came 3 s late.

## The options

They were compared in a throwaway model before anything was built: 17 stories of faults, 1,500 histories each, with 1 to 2,000 viewers. Most stories are harsh, so these are no field rates. The old rule was ported by reading.

| Rule | Votes missing silently | Missing at all | Wrongly `forced` | Mean delay |
|---|---|---|---|---|
| The samples | 6,827 | 7,435 | 303 | 8.3 s |
| A ticket for each socket, wait for a majority | 4,056 | 7,215 | 2,119 | 11.7 s |
| Tickets, wait while the winner is open | 3,890 | 4,891 | 8,844 | 26.7 s |
| A roster, waiting only for a majority | 0 | 6,825 | 221 | 8.8 s |
| **A roster, also waiting for a lost edge's voters** | **0** | **6,010** | **264** | **10.0 s** |

Tickets lost since one token gets a ticket at every edge, and released clients show none when they move. `exact` cannot mean that nobody is unheard, since that held in only 18% of the model's calm battles. So the count is a number beside the outcome.

## What was built, where it differs from the model

| Choice | Why |
|---|---|
| A report holds absolute values: an edge's totals, and whole entries | The plan had increments, which must be applied exactly once. With absolute values any report may be lost or repeated, so one can also ride in a mark when the usual way is cut |
| An entry for each name and edge, not for each name | Nothing orders two edges' words about one voter. A second connection that closes would otherwise have overwritten a first that lives |
| An unknown name that resumes is a run | The model left out a spectator who signs in as it moves. Its votes could have gone missing uncounted |
| A socket with doubled votes begins no run | Every voter who races to another edge sends its votes ahead of its Join. That made a second run under its name, and so left all movers of a finale unheard |
| No run begins later than 4 s after zero | Otherwise each viewer who joins just before the close is unheard, with no fault |
| The last ping clears only a screen that has been sent zero | A ping overtakes segments that the edge holds back |
| On a crowded edge the last ping goes with the next segment | A send of its own for each viewer would be a burst of CPU in the finale. The close waits up to 0.4 s for single voters who are still answering |
| Runs under names that are not kept are counted by their edge alone | They can then only be overstated |

Clearings by Leave and by the last ping are counted apart, and have separate flags. Added voting time must void the second kind, and let the runs count that began late.

## What it gains and costs

Six stories that were known bugs now pass as written, and 15 others check the count. The source is about 200 lines shorter, where the plan had hoped for 1,000: the wait for HLS players and the exact counting took the rest.
The close after a move from another battle is 0.06 s late, where it was 3 s.

The feared cost was the Join's commit. It does not show, since a joining viewer waits longer for a new battle's first segment. This is `peak.toml` at 0.001, in which the top battle's audience moves on, with thin media over loopback on four cores
of a busy machine. The programs alternated, and the new one has this release's other changes too.

| | 0.8.0 | With the roster |
|---|---|---|
| `join_p99_s` | 0.532, 0.532, 0.532 | 0.528, 0.528, 0.528 |
| `final_p99_s` | 1.29, 1.28, 1.25 | 1.26, 1.28, 1.28 |
| Edges' CPU seconds | 24.4, 22.7, 22.0 | 24.7, 24.8, 20.1 |
| Stages' CPU seconds | 10.7, 9.4, 9.1 | 10.9, 10.6, 8.1 |

A throwaway benchmark applied 1.1 million joins from 1,000 edges to one roster, in 20,000 reports. That took 71 ms in all, and 3.9 ms for the longest step. The roster then had 34,000 entries in 1.5 MB. Counting it took 3 ms,
and one look by the wait 7 to 16 ms. No run of real processes has had enough voters to halve a roster.

## What went wrong on the way

- Entries are dated by their report's arrival, so two reports can differ by a millisecond. A renewed token then overlapped its successor, eight voters passed for sixteen, and they outnumbered twelve who were cut off. One who has left now counts as heard until half a second before.
- A close with two kinds of link cut came 1.4 s late, and we took it for the new wait. It was a vote that had reached an edge before its battle did, and was looked at only once a second. It is now checked when the battle arrives.
- Four of 120 seeds stated an unheard voter where the judge saw a calm battle. The count was right: a stalled viewer had resent a duplicate for a battle that it did not watch.
- A model-made review found that nothing reopened a cleared run. A viewer who resumed after the close code 1001, or voted after signing off, could lack a timely vote while nobody was unheard. The spin model has no such step. A name now counts again if its last socket is a resumed one that was not cleared, and a later use over HTTP takes a sign-off back.
- The same review found four calm viewers stated as six unheard. Refused votes were kept by tag, and the web client gives them new tags after a renewal. They are now kept by ID.
- It also found the wait weaker than 0.8.0's: ten who said goodbye just before zero outnumbered six who had been reset 3 s earlier. One who leaves before zero now counts as heard 6.5 s earlier.
- It found, too, that one device's sign-off over HTTP cleared all devices with its `sub`. We first wrote that down as an assumption, which fixed nothing. Keying by the token would not do either: two devices that sign in within a second get the same bytes, and every renewed token would stay unheard. One device that votes twice and signs off sends the same requests as two that vote once each, of which one signs off, so only the client can tell. It now names its visit, and a sign-off without one is refused.
- The test for the Join's wait passed with that wait taken out, since the report still left before the edge died. The edge now has no way out.

## The wait against 0.8.0's

A review left one battle in which 0.8.0 awaited voters whom the roster did not. To find its kin, a throwaway program played the same random battles in both releases' simulators. In 3,000 of them a group was cut off across the close, while
up to three other groups stayed, left or vanished. A third of those also lost an edge or the stage's leader. Three causes came out:

| Cause | Now |
|---|---|
| A goodbye after zero counted against voters who had vanished a second before | Every goodbye counts as heard 6.5 s earlier |
| An outage that spread over a few seconds split a quiet group in two, if their ping fell into it | A voter's trouble may have begun 6.5 s before it was last heard |
| Sockets that broke just before their edge was lost did not count as that edge's | They do |

Another 600 battles had no fault. Their 3 to 25 viewers all went sooner or later, 30% of them without a word. In two thirds of these battles, nearly nobody was left at the close.

| Rule | Battles that lack a timely vote | More voters lack one than in 0.8.0, and fewer | Of the 600, `forced` |
|---|---|---|---|
| 0.8.0 | 881 | | 36 |
| The roster as first built | 863 | 56, 73 | 50 |
| The first two mends | 765 | 9, 124 | 84 |
| **All three** | **760** | **6, 127** | **84** |
| The first alone † | | 15, 122 | 71 |
| The first two, and a ping every 5 s where an edge has at most 64 voters † | | 8, 118 | 65 |

† Only on the 180 battles in which the first three rules differed, and the 600.

The six were read, not traced. Each seems to lie at a threshold, where 0.8.0's ping phases joined two groups that were over 6.5 s apart, or where it lost a goodbye with an edge. The price of the mends is in the last column:
an audience that drains away completely is more often taken for one that is cut off. No battle was forced whose viewers mostly stayed. Faster pings would win back part of that, but every small battle would pay for them all the time.

A model-made review then played 30 calm battles, in which voters vanished at even gaps through the last 24 s. It looked whether the close had come 7 s after zero, and did not replay them under the earlier rule.

| Vanished | The close waited if so many others stayed | Or if so many left 1 s after zero |
|---|---|---|
| 5, one every 5 s | 2, and not 4 | 2, and not 4 |
| 9, one every 3 s | 4, and not 6 | Any number tried, up to 20 |
| 17, one every 1.5 s | 6, and not 10 | The same |

So groups form over more than the 6.5 s that the guarantees name. `VotersWhoVanishOneByOne` is expected to fail for that. In the visits it found one hole, which came with [added time](matches.md#a-model-made-review).

## The comparison again, traced

The throwaway program was gone, so `RandomCloses` was written anew and kept. Its 3,600 battles are of the same kinds as above, but not the same battles. Eight lacked votes that 0.8.0 kept.

| Seeds | Cause | Now |
|---|---|---|
| 2129, 2330, 2618 | Voters moved from a lost edge and were cut off a moment later. 0.8.0 had no pong from them yet, so it still took them for that edge's | They count as that edge's, if they are missed within 9 s of its last report |
| 2295, 2950 | Fewer than four fell silent, and then their edge was lost. Only a connected voter's lost edge was a sign of an outage | Theirs is one too |
| 368 | A goodbye was measured against the first of a group, and in 0.8.0 against the last | Against the last |
| 667 | Two were cut off, and nothing was a sign. 0.8.0 happened to be waiting for eight others, who had gone for good | Counted as unheard |
| 1417 | One was cut off among 12 who said goodbye. 0.8.0 lost those goodbyes with their edge, and forced the close | Counted as unheard |

In all 3,600, `unheard_voters` was at least the number of voters who lacked a vote.

To win back the calm closes, each battle's roster was printed at its deadline, and other rules were tried on those. These rows leave out the mends above and seed 368, so seven is the least in the middle column.

| A group is awaited | Battles that lack a vote | Worse than 0.8.0 | Of the 600, `forced` |
|---|---|---|---|
| In 0.8.0 | 1,002 | | 38 |
| As before | 897 | 7 | 96 |
| If its voters were last heard within 6.5 s | 1,113 | 132 | 19 |
| If all can have gone at one moment | 996 | 58 | 37 |
| That, or as before if it also outnumbers all recent goodbyes | 914 | 13 | 52 |
| As before, if four can have gone at one moment | 912 | 16 | 46 |
| **That, or if under half as many others said goodbye** | **898** | **7** | **48** |

Narrower windows only trade votes for labels. The shape tells more: an audience drains one by one and with goodbyes among the silences, and an outage has a burst or no goodbyes.
Built with the mends, the figures are **863, 2 and 59,** and 141 battles fare better than in 0.8.0. The step from 48 to 59 is the price of seed 368. Of the 3,000, in which groups also vanish for good, 464 are forced, against 440 before and 390 in 0.8.0.
Discounting every goodbye by 13 s gave 831, 1 and 59, but awaited five who had vanished before a larger crowd came and went.

A failure in CI came from the third mend of the last section. Voters whose sockets broke just before their edge restarted counted as that edge's, but only connected ones made the close call it.
If no viewer happened to return to that edge, the close never saw it come back, and was forced.

## Dropped names

A model's review of the sample found `unheard_voters` too low for a voter who left and then resumed, if its name was dropped at about that time. Its edge did not yet know of the halving and began no run, or its Leave was reported after the halving, or overtime voided its last ping.
A dropped name that has moved and not left since now stays unheard once more. That counts some movers twice, which errs on the allowed side. Having the edge begin the run when it hears of the halving would be exact, but the edge may die first.

## What stays

- A cut-off minority's votes still miss an `exact` result, which now counts their voters. A majority that vanishes still forces the close.
- Beyond 65,536 entries the wait goes by a sample of the names. A lost edge with few of such a battle's voters may then have under four in it, where 0.8.0 traced 16 for each edge.
- A lost edge still moves the deadline by 4.5 s. [Ending that sooner](late-finals.md) loses timely votes.
