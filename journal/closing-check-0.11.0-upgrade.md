# The closing check of 0.11.0: upgrade, formats and package

This check is model-made, by a model that had written none of the release. The old program was the real 0.10.0, built from 4d4f7921. Each run had four cores of a busy machine.

**No run lost a vote or gave a wrong final, and old and new mixers never differed.** Two bugs showed and are fixed: a shard that saved no snapshots, and a close that came a little early.

## The upgrade

*Rolling* is a script for this check. Four machines under `duelcast machine` go up, back and up again, one at a time. They are then finalized and made joinable. In each of these 16 states at least one timed battle is played whole.
Three chains of battles run, one of them in H.264, and one battle lasts throughout. The clients are 42 viewers on 0.10.0's JavaScript and 14 on the new, 0.10.0's `host`, `watch`, `record` and `vote`, a back end's gifts and an RTMP encoder.
Every final must be `exact` and equal the acknowledged votes, and every gift list the acknowledged gifts. No run may have a gap.

| Run | Commit | Saw |
|---|---|---|
| Rolling | d8d98831 | 94 finals, all right. 35,202 votes of old JavaScript clients and 2,451 of the old `watch`. No gap or bridge in 69,264 segments. 146 H.264 and 571 synthetic segments were equal on old and new mixers |
| The auditor's upgrade by the manual's lines, in H.264 with chains, with the old JavaScript client and the old `host`. Seed 711 | Just after it | Passed |
| The checker's `upgrade` with the old JavaScript client: crashes, empty and old disks, and a killed `finalize`. Seed 711 | Just after it | 62 exact finals, 40,580 votes, 18 faults, nothing broken |
| All three at once, beside the checks of the formats, the package and `duelcast demo` | 3457609a | All passed. Rolling had 97 finals and 144 equal H.264 segments, and the checker 70 exact finals |

- **0.10.0's `duelcast vote` sends no visit.** So its free votes are refused in battles that are created after `finalize`, with the cause: all 35 were. Its gifts count.
- **0.10.0's commands refuse the fleet file that `finalize` has raised.** A running `record` that reads that file stops at its next battle.
- **A restart of a machine in a battle's last seconds** made its close 3 to 5 s late, six times in two runs.

These runs failed first:

| Run | Cause |
|---|---|
| Rolling, twice | The script: its hosts' tokens lacked `sub`, and then its old commands read the raised fleet file |
| The auditor in H.264, first | The auditor sent an HLS playlist's `ETag` as a battle's, so its `end` was refused. It now keeps only the battle's |
| The same, second | `sound` broke in six battles after `finalize`, since the old `host` refused the raised file. It now gets a copy of version 1 |
| The package, once | The script used a new machine as soon as `status` listed it, and not once its `/readyz` passed |

## Formats

The fixtures of all eleven releases open whole, each directly: 32 tests pass. All 69 folders of the earlier ones replay, and 0.10.0's give the digests that 0.10.0 gives.

The fixture of 0.11.0 adds numbered voters and withdrawn gifts, both in a snapshot and in the log, an encoder that its host has left, and a passed stream with a lifted muting. A keeper's edition and vote are in `tests/fixtures/joinable`.
The description of a format had left out those two files and the calls between machines. That of format 11 has them.

Format 11 dates a battle by boot clocks too. So a fixture that was opened "a week later" on the machine that wrote it knew better, and did not close. The writer now runs under a boot ID of its own.

### A stopped stream kept its shard from saving snapshots

The fixture's writer waited in vain for a snapshot. A snapshot leaves out the window's chunks, and is saved once they have all left. A stream's chunks stayed for as long as a later one might follow them, which was until the battle's end if the encoder had stopped and its host kept her seat.
So one such host in a lobby of up to 24 hours kept the node's log files from being trimmed.

| Option | Outcome |
|---|---|
| End the stream when her tile becomes a placeholder | Not built. It costs a keyframe after a pause of 2 s |
| **Keep a stream only while a cut or the queue names one of its chunks** | It removes a case. The protocol already lets no chunk follow a keyframe that is 10 s old |

`StreamTimeline.KeepsNothingOfAStreamThatHasStopped` was seen to fail.

## The package and the demo

On d8d98831, `dpkg -i` installed the package over private copies of `/usr`, `/etc` and `/var`. The unit's command ran as the user `duelcast` on three planned machines and one that joined.
Two hosts, a viewer who switched, votes, a gift and a recording gave the exact result, and `dpkg -r` removed the program. Real systemd and apt were not run, and neither was TLS.

`scripts/demo` passed in a fresh clone of d8d98831.

## The known issues' tests

The 67 C++ tests or groups that the page named were run on ddc9e4e6. All exist, and none failed. Three marked ones did not show their bugs:

| Test | Found |
|---|---|
| `HardPaths.ALastingLagMakesNoLinkSeemToKeepFailingEither` | It showed in 10 of 12 shuffles. It now watches for up to 300 s |
| `StolenCores.CostNoPictureThoughThreeQuartersAreTaken/500` | It showed in 11 of 12. It now plays up to three times |
| `Seeds.OneThatScattersViewersLeavesNoMorePackets` | [No seed is known](bugs/links-stay-up-by-chance.md) that still shows it |

Of the twelve marked cases on real processes, ten showed their bugs at the first try, and so did both tests of the pages. `regions/region-returns-late.mjs` showed its own in one run of four.
`timing/home-dies-in-a-storm.py` held in all of seven. Its first cause [is mended](bugs/home-dies-in-a-storm.md#a-tap-shortens-the-silence), and what is left is rare.

With 250 machines, `Growth.LinksPings*` still fails, at 1.67 times the packets. Seven rows got tests that are expected to fail, and a request for a page's words that hangs is now repeated.
No test is known for the 2.65 s without a picture after two of six machines lose power.

### A close came 0.17 s early

Of 4,000 new seeds of the simulator, 80002513 failed. A stage member's VM was paused for 0.86 s in the grace. Its clock made up for that only after it had learnt further cuts, which left its slots 0.3 s early. It then got its log back and closed by them.
So a grace could be short by up to one segment. A close is now never due before its schedule. `VotingClock.ClosesNoSoonerUnderALeaderWhoseVmWasPaused` was seen to fail, by up to 245 ms.

One run of the tests after that fix failed `OpenSockets.ACloseDoesNotAwaitVotersWhoHaveSignedOut`, whose sockets are real. It had run at idle priority on full cores. It then passed 35 times of 35 at normal priority.

## On the release's code

All eight cases of the repeat held on 93eb64f1. The rolling upgrade had 93 finals, 36,319 votes of old clients, and 147 H.264 segments that were equal on old and new mixers.
After that commit, only the JavaScript client's feed and a log line of the load rig changed.
