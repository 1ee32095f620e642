# The closing check of 0.11.0: promises under faults

This check is model-made, by a model that wrote none of the product. [The upgrade](closing-check-0.11.0-upgrade.md) and [the features in combination](closing-check-0.11.0-features.md) have checks of their own.
Every seed was fresh. Each run had about two cores of a busy machine.

**No record of real processes shows a lost vote, one that counted twice, or a wrong final.** The simulator showed one loss of timely votes, when an edge drains beside shut doors, which is now fixed. A player that lags by nearly 4 s can still lose one uncounted.

**On the final commit, 93eb64f1, only six runs were repeated,** and the checker's three had 45 s of load. No promise broke, and one run missed the service bar by a known issue.
All 17 runs of the repeat were played on 051a58ae, which has the same server and differs in when the clients drop an overdue picture. Two of those [failed a limit of time](#checks-that-failed).

## The promises

*Checker*, *auditor* and *load* are [three judges](../tests/README.md#the-rig-in-javascript) that share no check. The runs are listed below.

| Promise | From | Checked by | Seen |
|---|---|---|---|
| An acknowledged vote counts exactly once, for its first host, through retries | Brief | All three. The checker sends every vote again after the final | Held |
| The final has every acknowledged vote, and it and its winners never change | Brief | All three. The checker also compares webhooks and lists of gifts | Held |
| A vote has one verdict. `closed` never comes before the close, and no vote that is first sent after it counts | Guarantees | Checker, auditor | Held |
| A timely vote is in an `exact` final | Guarantees | All three, with screens up to 4 s behind, and the simulator | Held on real processes. [Broken in the simulator](#an-edge-that-drains-beside-shut-doors), and fixed |
| `unheard_voters` is never too low | Guarantees | Checker, load, simulator | Held, but for [one play](#a-screen-at-the-very-limit) |
| A close is never early, and late only by its spells | Guarantees | All three | Held |
| The bar never falls, and exceeds neither the votes sent nor the final | Brief | All three | Held |
| The bar is at most 3 s old, and freezes without a tally majority | Brief | All three | Held |
| The countdown stops while votes cannot count | Guarantees | Checker, auditor | Held. [One check is stricter](#checks-that-failed) |
| A run is gapless, and no segment mixes layouts | Brief | All three | Held, but for bridges on [a link that is too small](#a-link-that-is-too-small) |
| A tap is answered within 2 s | Brief | All three | The same |
| A segment has the same bytes on every mixer | Brief | All three, also in H.264 and from passed streams | Held |
| At most a bitrate and 10% | Brief | All three | Held, but on that link |
| A picture comes within 2 s of an interruption's end | Guarantees | All three | Held for runs. [Refused joins wait longer](#checks-that-failed) |
| A passed stream shows nothing private or out of order, and passes again after a fault | Hosts | `hosts/passed-streams-outlast-faults.py`, which decodes the frames | Held |
| A barred host is heard in the call for 3 s at most, and callers move when their node fails | The call | `tests/checker/call.mjs` | Held. She was heard for 1.3 s at most, and another missed for 0.86 s |
| Machines join, leave and vanish without breaking a promise | Joining | The checker's load in `bench/elastic` with 14 machines, and the auditor's `changes` | Held |
| A region's isolation or loss costs only time | Regions | Checker, load | Held |

## The new rules

No core was really stolen. The new cases give each machine a made-up `/proc/stat`, so its nodes act on theft, which then excuses nothing.

| Question | Seen |
|---|---|
| Does a cell whose members all seem robbed get a leader? | Yes. Leaders, machines and all nodes were killed, paused and cut off, and every picture was back in time |
| Does shedding or evening out lose a vote or hold a close? | No. With theft alone, no close was a second late. One load run moved 4,000 viewers 5,397 times, and its latest close was 0.38 s late |
| Does it beside shut doors, real stalls or a failed machine? | No vote was lost but by a drain. Doors that were shut for 10 s held closes for up to 17 s |

For the last two, a scratch test in the simulator drew theft, stalls, shut doors and one fault round a close, on 3 to 24 edges.

### An edge that drains beside shut doors

An edge that drains round zero sends its voters away. If half or more of the other doors were shut, some reached none in time, and the close did not wait. The result was `exact`, and counted them as unheard. A crash in place of the drain lost nothing.

| Commit | Plays that lost a timely vote |
|---|---|
| ab1f702e | 17 of 200 with a drain, and 13 of 200 in format 10. None of 750 with a crash, a loss of power or a pause |
| 8c331768, which waits 4.5 s for those who were sent on | 6 of about 1,200 with a drain, with one or two voters each |
| 0dc4b1f8, which waits until they have arrived | None of over 2,000 while the edge keeps running. 23 of 593 if it then exits, as after SIGTERM. One fixed play with a drain by the fleet file lost a vote too |
| 28533bbe, which also awaits those | None of 1,400 fresh plays, 1,150 of them with an exit. `AmidShutDoors.*` keeps the fixed plays |

### A screen at the very limit

In one play with screens 4.0 s behind, two voters lacked a timely vote and `unheard_voters` was 0. They tapped 4.2 to 4.3 s after the scheduled zero, beside an edge that kept stalling.
We take it that they had answered the last probe, and were then handed on to shut doors, but did not trace that. With screens 3.7 s behind that play lost nothing. A slow link cannot do this, since it holds up the probe too. A player that itself lags by nearly 4 s can.

### A link that is too small

Three edges with 3,000 voting viewers shared one limit on packets for 33 s, on 8c331768. The viewers need 12,000 pictures a second. `votes`, `bar_monotonic` and `identical` held, and closes were up to 38 s late.
The generator knew of no fault, so it counted thousands of breaks of `gapless` and `switch`, and in the second run 752 of `bitrate`. [The floor](short-links.md) did little here.

| Packets a second | Pictures a second | Runs ended |
|---|---|---|
| 7,000 | 0 to 330 | 0 |
| 12,000 | 700 to 3,000 | 874 |

## The runs

Plain names are the checker's cases. `audit-` and `drills-` are the auditor's, `elastic-` are parts of `bench/elastic`, and `passed-frames` is that case of `tests/bugs`.
`load-` is a scenario. `load-stolen` and `load-shortage` have 4,000 viewers and one or two closes a second, under made-up theft and with nodes that are really short of CPU. On ab1f702e, `call` 11735 and `load-stolen` 9093 passed too.

| Commit | Passed, with their seeds | Failed | The checker's finals, votes and faults |
|---|---|---|---|
| ab1f702e | `storm` 827218, `minority` 816807, `robbed` 823992, `closes` 829191, `passed` 831450, `region-isolated` 808122, `matches` 821024, `spill` 824796, `stalls` 806926, `wide` 808312, `region-power` 813676, `all-robbed` 819074, `robbed-faults` 818930, `robbed-doors` 813364, `robbed` 817080, `passed` 826760, `all-robbed` 824565, `robbed-doors` 828248, `robbed-faults` 810435, `minority` 827865 | `doors` 827746 | 1,250; 1,571,917; 305 |
| 56015be3 | `audit-h264` 843584, `load-shortage` 890985, `elastic-vanish` 881287, `passed-frames` 848251, `load-peak-faults` 806031, `elastic-growth` 807874, `audit-zero` 817000, `load-video` 846894, `phases` 865032, `audit-changes` 884810, `audit-minority` 809853, `hand-overs` 820842, `drills-close,fair-all,zero-doors` 843394 | `doors` 828695 | 477; 109,363; 56 |
| 8c331768 | `load-stolen` 850756, `robbed-doors` 856806, `load-shortage` 808174, `region-nodes` 869475, `nginx` 859999, `churn` 854731, `growing` 885676, `full-link` 815467 | `closes` 832826, `no-tally` 836662 | 474; 792,638; 116 |
| 3457609a | `hand-overs` 843129, `stalls` 846130, `load-faults:lost-disks` 874628, `load-faults:all-die` 870570, `audit-all` 814335, `load-regions:isolation` 844677 |  | 261; 57,147; 77 |
| 0dc4b1f8 | `load-stolen` 878778, `robbed-doors` 856198, `audit-zero` 846603 |  | 73; 52,780; 8 |
| 14ce6886 | `load-shortage` 870181, `robbed-faults` 868546, `call` 891933, `passed` 897184 |  | 90; 66,043; 21 |
| 051a58ae | `robbed-faults` 888531, `robbed-doors` 870309, `spill` 825359, `closes` 812691, `storm` 846429, `matches` 804134, `passed` 876128, `minority` 828893, `call` 851068, `region-isolated` 838833, `audit-h264` 862163, `load-stolen` 828666, `load-shortage` 828964, `load-peak-faults` 849126, `passed-frames` 885106 | `all-robbed` 820948, `elastic-vanish` 875205 | 505; 1,035,495; 173 |
| 93eb64f1 | `audit-h264` 826450, `all-robbed` 873498, `minority` 801661, `storm` 802605, `load-shortage` 851514 | `load-peak-faults` 834706 | 90; 495,394; 44 |

## Checks that failed

No check was changed, and no failed seed was played again.

| Run | Saw | Cause |
|---|---|---|
| `doors`, twice | 8 and 4 viewers had their picture up to 5.8 s after an edge was back | The product. Full edges had refused their joins, and they waited in line or rested as the protocol says. It is now a [known limit](../docs/known-issues.md#other-limits) |
| `closes` | Two viewers heard nothing for 0.52 s, where 0.5 s are allowed | Probably our cores. Two edges were late at the same moment, with no fault on |
| `no-tally` | A battle that was created 0.6 s into the outage still had its clock running 0.9 s later | The check. The manual allows a second in which the battle takes no votes, and the clock stopped at the next cut |
| `all-robbed` on 051a58ae | Six silences of over 0.5 s, in 67,852 | Probably our cores. The four that were printed ended at one moment, on two edges, and the checker itself paused 44 times in that run |
| `elastic-vanish` on 051a58ae | A join was slow 37 s after the loss, where 30 s are allowed. No promise broke | Not traced. It ran beside that run, and 0.2 s more count as slow. On 56015be3 the figure was 5 s |
| `load-peak-faults` on 93eb64f1 | The top battle's final took 6.4 s, where 3 s are allowed. No promise broke | The product. Its close awaited quiet after an edge was cut off 0.2 s before it, which is a [known issue](../docs/known-issues.md#late-closes-and-vote-answers) |

## Not checked

- Scale, real networks and really stolen cores. No run had over 4,000 viewers or 20 machines.
- Lost unsynced writes, failing disks and wrong clocks, which only the simulator and the cases in `tests/bugs` play.
- TLS to clients, HLS under faults, WHIP, and a call of more than two hosts or beside a crowd.
- The platform's way past a rationed door on real processes. Their shut doors were edges at their limit of connections.
- The clients' new rule for overdue pictures, on a narrowed link. The simulator's plays were not repeated after 28533bbe.
- No battle on real processes ended `forced` or `lost`.
