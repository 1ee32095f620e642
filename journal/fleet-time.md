# One part says what time it is

## The problem

A model-made review counted eight mechanisms that decided the date. Four judged tokens: a median of the edges' posts, the platform's timestamp with each token's `iat`, the word of machines with time servers, and the ingest nodes' own median.
Each had been added for [one bug](bugs/fast-edge-clock-loses-votes.md), and a token got in if any clock allowed it. Four tests were expected to fail: a slow edge and a slow platform revived tokens, a fast platform made them valid early, and a lone fast clock refused voters for good.

Their proofs were sound. A lone machine ten minutes ahead of a right platform has the same inputs as a right one with a slow platform. But they assumed that the answer must be yes or no.

## The options

| Option | Outcome |
|---|---|
| Believe only clocks that the kernel calls synchronized, and refuse tokens without one | Rejected. In a VM, chrony without `rtcsync` had a source and no flag, and a clock 20 s behind after a pause kept it |
| Bounds over all clocks | Rejected by reasoning: one clock that is two hours ahead would stop all short tokens at its neighbours |
| Bounds by a majority, and wide ones without it | Chosen, in `src/common/clocks`. Only tokens whose verdict depends on the doubt get `unavailable` |
| Break ties by the node's own clock as it ran before, as 0.10.0 did | Rejected: a paused machine sides with itself. Each machine now says whether its own clock was stepped or has been checked, which a pause cannot fake for the others |
| Let time servers win every tie | Only against a clock that has never agreed with another. Otherwise the paused machine above would set the time back |
| Keep `iat` as a lower bound | Dropped. It only turned some `unavailable` into `unauthorized`, and one fast signer could have expired every token |
| Clocks in the edges' posts of their load | Replaced by the question that stages and ingest nodes already used, so all roles share one mechanism, also with 0.10.0. A node asks four machines every 5 s, and notices its own step at once |

**The price.** A lone machine that starts ahead no longer takes valid tokens by the platform's timestamp. It answers `unavailable` and `status` names both clocks. Two machines that start apart, with no time servers and no timestamp, both do so, where one used to be right and one wrong.

**What remains.** A machine that has never heard a right clock cannot know. `ALoneFastClock.RefusesNoValidTokenThoughItHasNeverSeenAnother` is expected to fail.

## A restarted stage

[Its proof](bugs/restart-with-most-clocks-ahead.md) overlooked that a restart is not a reboot. A battle now notes its birth on the boot clocks of its leader's machine and of those that the leader hears. A gap is no longer than any of them that still runs allows.
Only the leader's own boot clock was planned at first. But clocks go wrong at a reboot above all, so that would have lost what asking the battle's edges had covered. With several machines it covers that too, also without viewers, and that question is gone.

A stage member first read those clocks every 5 s, as edges do. In `Growth.LinksPings*` its pings in a stall then grew 1.71 times with the fleet, where the limit is 1.5. It now reads them every 10 minutes.

The lanes' word on the gap stays, as the only guard until the upgrade is finalized. The cell's own agreement (`CellTime`), the log's middle clock and the stores' clock stay too: they compare members' stamps, and judge no token.
If every one of those machines has rebooted with its clock ahead, the proof holds: `VotingClock.RunsOnThoughAllMachinesHaveRebootedWithTheirClocksAhead`.

All of this ran in the simulator, and two cases on real processes with a preloaded wrong clock.
