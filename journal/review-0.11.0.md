# A model-made review of joining, the roster, votes, pieces and the call

A model that had written none of this used it on real processes, and checked what clients sent and got against [the guarantees](../docs/guarantees.md).
All runs shared a few cores of a busy machine, so they say nothing of speed. The drivers were throwaway scripts on [the cases' lab](../tests/bugs/lab).

## Machines that join

Each machine had a network namespace of its own. Two battles at a time took gifts and votes, and every final was compared with the verdicts, with its webhook and with a later reading. Every machine's edition was read each 150 ms, to find two under one count.

| Tried | Outcome |
|---|---|
| Ten minutes of random faults, in cells of three and of five: kills, stops, pauses, partitions, new and swapped addresses, old and empty disks, two edits at once, and machines away until their members had moved | Held: 78 battles, 13,822 gifts, 14,433 votes and 128 editions |
| The real 0.10.0, upgraded, finalized and made joinable by the manual under load, and then losing a machine for good | Held: 16 battles. `--joinable` is refused before `finalize` |
| `--carry-folders` in a cell of one, after which the old machine returns | Held |
| A new node secret, machine by machine, with a pause of 140 s after the first | Held. The first machine's members were not moved, since they ran |
| Two of three names taken by machines with empty disks, while the originals are cut off | The cells wait, and nothing is lost. The originals are then refused, as their names are in use |
| `--without-writer`, after which the replaced machines return | One history. The cells wait for their folders |
| Plain copies of all folders, at new addresses | They are refused as copies |
| Wrong secrets, names in use, zones, regions and addresses, and a new machine at a dead one's address | Each is refused with its cause, or joins |
| **Images of all disks at new addresses, after which the originals boot** | **Two `exact` results of one battle, 10 to 500 and 10 to 0** |
| `--public-name` with a port or a scheme | It waited for ever, and only a keeper's log had the cause. It is now refused |
| The name `#` | Its nodes' names began with dashes, and never started. Those are now left off |

A release of another format was not tried, since 0.10.0 cannot ask to join.

### Images

A folder tells a copy by its inode, which an image keeps. A plain fleet covers that with [a mark in the file](bugs/unchecked-carry.md), but here no command is run. The trial stood in for an image by giving a copy's note its own inode.

The original of a single machine was its own quorum, and so never asked the name to join, which led to its successor. Three originals heard of their successors from a joined machine, but only after 3 s of running, and after writing an edition of their own.

| Option | |
|---|---|
| Ask for a release whenever most of a cell has new addresses | Pods could not restart together |
| Bind a folder to the hardware's ID | A pod's volume moves between hosts |
| **Look for a later edition before running members or writing** | Chosen. Any answer with word of a writer ends the wait, so one machine's restart costs a round trip. A restart of all costs 1.5 s |

Both trials now end with the originals refused before they run a node. Originals that reach nobody cannot tell this from a loss of power, and one that was only suspended does not restart. Both remain a limit.

## The roster and the close

Three battles at a time had up to 450 voters each: this release's JavaScript client, 0.10.0's, voters on HTTP, and some who hid, left or renewed their tokens.
One to three faults struck around zero. Edges were stopped for up to 99.7% of the time, killed, cut off or deaf. A member or a relay failed, or some voters lost their way. Edges with room for 50 viewers kept a waiting line.

In 108 closes with 119,986 votes, every final had exactly the counted votes, and `unheard_voters` was never below the voters who lacked one. Only voters who had been cut off lacked any. No close was `forced`.
Up to 265 of a battle's 450 runs were ended as `overloaded`, and a close in a shortage of 24 s came 18 s late. After one such shortage and an edge's loss, 179 of 417 of 0.10.0's clients counted as unheard, though no vote was missing.

## Copies of votes on a slow disk

A lane logs no copy of a vote that it is still saving, and returns the copy's whole batch if that vote is then refused. Reading showed that two batches which share two refused votes can return each other for ever:
each comes back while one of the two is being saved for the other. Their edges' windows stay shut, so valid votes wait behind them.

On real processes, 300 gifts a second went to up to three edges each within 1.3 s, with random hosts and points, while 40 a second were withdrawn. Each sync of the tally took 475 to 650 ms more, and voting lasted 20 s.
Nineteen fleets shared 12 cores, beside a build.

| Eight runs each | Forced closes | Runs that lost timely gifts | The close's delay | A batch's longest wait |
|---|---|---|---|---|
| Before | 5 | 4, with 27 to 611 gifts | 23 to 60 s | 30 to 97 s |
| A returned vote always gets its own entry | 0 | 0 | 1 to 36 s | 9 to 29 s |

A batch now goes back once at most. The lane could instead log the refused copies itself, but that would save votes after their lease has ended. With 30 withdrawals a second and 500 ms, only one of four runs had shown the bug.

| Also tried | Outcome |
|---|---|
| The lane's leader killed or paused for 1.5 s every few seconds, also around the close, with syncs of 300 to 500 ms. Seven runs, two of them before the fix | Every answer agreed with the list of gifts and the final. No ID was `counted` twice, and each `counted` copy had the listed host and points |
| Withdrawals that race the copies | No withdrawn gift was in a final, and each that was `already_counted` was |
| An upgrade from 0.10.0 node by node, then `finalize` and the close, under the same copies. Four runs, two with syncs of 300 ms | The same |
| All of a cell of three or five stopped for 100 to 220 ms at a time, for half of the time, and a leader killed 24 times, in the stage and the tally | A gift counted within 0.9 s of each kill, and within 0.6 s in 0.10.0 |

Viewers' free votes, spilled battles and relays were not part of these runs.

Later rounds added a proxy, seven machines, fleets that were partly on 0.10.0, tally disks whose syncs took 1.2 s, and groups that stayed cut off across the close. The same held in all 345 closes.
One trial on seven machines ended early, as [an edge stayed unready](bugs/steady-lag-is-forgotten.md#a-lag-that-has-ended-was-remembered-for-good). In the simulator, [viewers who were handed on beside shut doors](shut-doors.md#viewers-who-are-handed-on) lost timely votes. Both are mended.

## Chunks in pieces

A cell of five lost its leader and another member, two leaders in a row, pairs in turn, or all in turn, some onto empty disks. In other rounds members had lagged or lost packets just before.
Then every mixer, relay and edge was restarted, and the last seconds' segments were fetched again. All 868 had their earlier bytes, and none was refused. So did 677 of an H.264 battle.

## WHIP and the call

| Tried | Outcome |
|---|---|
| Twelve wrong or missing tokens | The call takes only a seated host's and the platform's. WHIP takes any host's, and waits for her battle, as RTMP does |
| 500 offers of Chromium with random damage, and one of 1.5 MB | Each got 201, 400 or 413. No process was left behind |
| 6,000 random datagrams, 600 connections with random bytes, and 400 datagrams that name a live connection | The live feed went on |
| An offer that never connects, under the token of a host who is live | She keeps her seat |
| A killed ingest node | A new offer is on air again |
| A removal, a token that expires on air, a take-down | She leaves the air, feeds no later battle, and the call is refused |

## Muted sound and blanked pictures

A host made a 3 kHz tone and red frames only while she was muted or blanked. A recording and a listener in the call were searched for both. Without a bar, both were found each time.

Before [the fix](lifted-bars.md), up to 0.5 s went on air, and 0.3 s into a call over TCP. After it, nothing did from this release's page, 0.10.0's, WHIP, RTMP or SRT with 2 s of latency.
That was with stalls, paused and killed nodes, a frozen page, two bars in a row and a reseating. One way was left: a WHIP host's barred time reached the viewers who followed into the next battle, 4 times of 4. That has been mended since.

## HLS and the first picture

Three edges gave the same bytes and lengths for every bundle, with segments of 250 to 1,000 ms and across killed and paused nodes. The bundles played without a jump, and none was served 0.4 s after a take-down.
`edges?opening=` gave no picture to a banned viewer, to another battle's token or after a take-down.

## Changed tests

Each removed assertion in the simulator's, the stage's, the tally's, the edge's and the client's tests since 0.10.0 was read beside its replacement. All but two are as strict, or follow a rule that the manual states.
`BehindAProxy.ClosedTabsWithoutVisits*` had held, and were deleted with the rule that made them hold. Their close is now 64 s late. The changelog said so, but no test did, so they are back as known bugs.

## The last changes to tests

Another model read each altered line of the tests and checks from d4b5438a on, commit by commit, and played the old form where the new one looked easier.

| Change | Finding |
|---|---|
| `RobbedMachines.OneShedsBeforeAnybodyIsLateAndThenRests` had 15 s for 10 s | **Eased.** It holds with 10 s, which is back |
| The old browser's test fetched a playlist, where it had waited for a picture | **Eased.** It waits for the picture again |
| `Stalls.LeaveNoVoterUnheardAtAnEdgeThatIsSecondsBehind` | It held for one commit, and is now marked as a known bug |
| `AFullDoor.*` fills three doors of five, and not one | It follows [a new rule](../docs/close.md#what-the-close-waits-for). With one door, five of its six cases fail: the close no longer waits for a voter whose own link is down, or for one who may yet come. `ShutDoors.*` checks that no vote on a working link is lost |
| `ASlowEdge.OnACrowdedMachineBearsASecond*` crowds all machines to 75%, and not one to 85% | It follows [a new rule](robbed-machines.md#the-run-with-those-rules). In the old form the edge passes 24 viewers to lighter neighbours |
| `AnEdgeShedsNobodyToAnIdleOneOnAFullMachine` counts joins, and not viewers | As strict about arrivals, and it lets that edge shed. It now also checks that the count sees those who move |
| `Backlog.*` slows the lane, and not the stage | As strict: the limits are the same, and it still checks that the window stays small |
| Two HLS cases wait 1 s and 1.25 s longer, and hls.js stays 2 s behind, not 1 s | Bundles put players that much further back. What they must see and hear is the same |
| `whip-feeds-and-talks.mjs` | Stricter, as a rematch now waits |
| The auditor keeps no playlist's ETag | Right. It was sent as the battle's in `If-Match`, and judged nothing |
| `--one-setup` gives three times as long, not twice | That is before time 0, and in no limit |

No promise in the guarantees is weaker than in 4d4f7921, and one condition has gone. The limits grew. Four were known issues, and one was in the text.
These are new: overloaded edges end some runs, a restored tally forgets withdrawals, and a restored stage can forget voters. The last gives a count of null, or a count that is too low after a snapshot of file systems.

## Two cases that could fail by chance

| Case | Cause | Now |
|---|---|---|
| `pages/hosts-talk.mjs` found no node with both callers | A caller who hears nothing for 450 ms rightly dials the other node. Stopping her process for 0.7 s showed that state. The original failure was not seen again | It asks the pages where they are, and brings them together first. `HostsCall.EachGetsTheOthers*` checks that they begin on one node |
| `host-devices.test.js` read "You are live" once | By the code, the page says otherwise while its view or its chunks stall | It waits for those words, which a page that has lost the seat never shows again |

In 2 of 11 plays with a forced move, and two or three plays on four busy cores, a caller's picture stayed away after a bar: for 6 s, and for over 20 s. The cause was not traced. Our guess is that the starved listener's path passed for narrow.
