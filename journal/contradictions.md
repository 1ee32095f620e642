# Where the documents contradicted each other

A model-made reading of 0.4.0 found sixteen contradictions. A model that wrote none of the fixes read each again, against the docs and code of 0.8.0.
*The measures* are the promises as first set down. *Open* means that the docs now agree, and that the README lists the bug under "Known issues".

| | The contradiction | Verdict |
|---|---|---|
| D1 | Votes missed through overload rule out `exact`, but the limits allowed it | Open in part. [A full link](bugs/known-full-link-loses-votes.md) now holds the close. A cut-off minority can still miss an `exact` result, which is no longer called a limit |
| D2 | A timely vote is missed only at a close 60 s late, but there were two more excuses, full links and proxies | Open in part. The guarantees give all three excuses, and the contest rules link to them. Full links and [proxies](bugs/known-proxy-hides-outage.md) excuse nothing. The voters whom the close does not await are known issues |
| D3 | There are no other excuses, but paths, full machines, low rungs, proxies and viewers without reports were excused | Open. None is an excuse any more, and each is a known issue. The changelog of 0.4.0 has the step for older clients |
| D4 | The promises hold at 600 ms, but only for an automatic size or the lowest rung | Open. The changelog now claims only that much, and the rest is a known issue |
| D5 | No fault of the system excuses a late bar, but a blackout counts as a stall | Gone from the docs, which name the blackout among the excuses. It is a fault of the network, and the bar must still be fresh as of its cut. The measures keep both sentences |
| D6 | A fault never costs a right answer, but a flipped bit made a battle unknown | Fixed. Rows and [marks](bugs/flipped-mark-loses-results.md) have checksums, and `unknown_battle` needs a majority of whole stores |
| D7 | A valid vote gets no other lasting answer, but late ones get `expired` or `closed` | [Open](bugs/late-gift-closed.md). The promise stands, and both verdicts' descriptions point to the known issue |
| D8 | `already_counted` means that the gift is in the tally, but not if host or points differ | Gone. The table of verdicts for gifts has that condition |
| D9 | A battle uses one tally cell, but it spills | Gone. It starts in one, and needs those that it spills to |
| D10 | A cell's members never change, but `--replace` gives it new ones | Gone. Their names never change, and `--replace` moves one to another machine |
| D11 | A socket outlives its key, but hosts' and bulk sockets close | Gone. Both pages say what the edge does: those two close, and a viewer's goes on watching without votes |
| D12 | Keys rotate on a running fleet, but the last step voided every HLS address | Gone. Any listed key's signature is valid, and the steps remove the old key only once its battles have ended |
| D13 | Nothing else depends on wall clocks, but certificates do | Corrected. Certificates had been added. The list still lacked the order of a host's devices, a VM's pause, and the numbers of battles after a restore |
| D14 | The protocol and OpenAPI differed on a vote's `points`, unknown keys in `media`, and a known host's name | Gone. Both have `points`, refuse those keys, and need the body only for a known host whose name or room is not the default |
| D15 | Another body under one ID is a `conflict`, but another `next` is not | Gone. Both name the exception |
| D16 | The docs named a release that the changelog called unreleased, without formats or a fixture | Gone. 0.4.0 and each later release has its section, its format versions and a fixture |

## In 0.9.0

A second model-made reading found fifteen more. These verdicts are by a model that wrote some of the fixes.

| | The contradiction | Verdict |
|---|---|---|
| D17 | A timely vote may be missing in three cases only, but any unawaited group's could be | Open. The guarantees give the three again, and the rest are known issues |
| D18, D25 | No open bug was said to lose data, and the known issues lacked broken promises | Gone. The README names each loss and wrong answer |
| D19 | A replaced machine may return, but after `--carry-folders` it could post a second result | Fixed. The carry stops the cells that it moves |
| D20 | Released programs keep working, but the changelog breaks some | Each such change has its reason and its upgrade step |
| D21 | Every release opens earlier folders, but not those two formats away | Gone. That limit is on links |
| D22 | `openapi.json` refused `await_sign_off` | Fixed |
| D23 | The peak has never passed, and the README left out the failed run with TLS | Open. The README says both |
| D24 | A valid vote gets no other lasting answer, but a retry got `expired`, or `forbidden` after a ban | The second is fixed, and the first is open |
| D26 | Runs are gapless through a minute, but the player joins anew after 15 s | Open. The guarantees at first allowed a client that choice, which the measures do not. It is now a known issue, and the edge keeps the minute |
| D27 | Nothing from a break is shown, but a steady delay airs it | Open. The promise stands, and the hosts' page links to the known issue |
| D28 | The bitrate cap and a full edge's viewers | Open. Both promises stand, and each breach is a known issue |
| D29 | Folders name no viewer, but the roster does | Gone. The security page says that it holds unkeyed hashes |
| D30 | A slow machine took work after one minute, or two | Fixed. It is one |
| D31 | A lobby's hosts, a forfeit in a lobby, and the banner's `If-Match` | Gone |

A last reading of the guarantees against the measures found further gaps. The page left out when `unheard_voters` must be 0, how late a close may be, and when a bridge or a client's own refusal is allowed.
It also excused a close that cannot judge a tie. It now states all of these as the measures do.
