# One wrong clock of three refused valid voters

- **Found by** a model-made test of the core. No machine had time servers.
- **Showed** in three ways:
  1. A machine that was 2 minutes slow answered fresh tokens with `nbf` 401. Six timely votes missed an `exact` result, and the other host won.
  2. A machine that was 3 hours fast answered valid tokens 401 for 0.4 to 1 s after each of 30 restarts.
  3. It refused them all from 5 s after one of the other two machines had died.
- **Causes:**
  1. An edge took the others' opinion only if it was earlier than its own.
  2. A new edge went by its own clock until its neighbours' posts came, and gave a lasting answer meanwhile.
  3. Between two clocks, the last agreed time decides. That began as the edge's own, and stayed so when it was outvoted.
- **Fix:** a token is also valid if it is in date by the later of most clocks and the platform's. Until a new edge has heard other machines' clocks, a token that fails only by its dates is `unavailable`. The agreed time follows the majority.
- **Tried and undone:** a new edge asked its neighbours at once, which cut that wait to a round trip. Six simulator tests then failed, among them `Taps.AreAnsweredBeforeTheirViewerIsHandedOn` and `FullLinks.ComeToRestAfterAHiccup`. On an earlier commit `StolenCores.CostNoPicture/250` did, with 755 bytes where the cap allowed 740. Any new packet reshuffles the simulator, and [the six hold only by their seeds](#the-six-tests). That of `StolenCores` is not traced.
- **Tests:** `ASlowEdgeClock.*` and `ANewEdge.*` in `tests/front`, and `TokenClock.AnEdgeThatStartsAheadWaitsToBeOutvotedAndStaysSoWhenAMachineDies`.
- **Cost:** expired tokens get 503 in an edge's first second, and for 5 s if no other machine agrees or answers.

## What the fix's own test found

Another model-made test broke the first version in three ways, and each is mended with a test that failed without it.

- It judged `nbf` by the latest clock and `exp` by the earliest, so a slow edge newly took tokens that were in date by none. One clock now judges both (`ASlowEdgeClock.TakesNoTokenThatIsOutOfDateByEveryClock`).
- An outvoted clock counted again whenever the edge had no other reading: for 0.8 s after each change of the fleet file, and in a long cut. The edge now keeps to the agreed time (the last step of the `TokenClock` test).
- A slow ingest node still refused hosts' fresh tokens. It now takes its edges' time in both directions (`EdgeClocks.CorrectAClockThatIsClearlyAheadOrBehind`).

The mended version had a hole of its own: it skipped the platform's clock if most clocks were even 1 ms behind the edge's. All three are now tried in turn (`ASlowEdgeClock.IsCorrectedByThePlatformThoughTheOthersAreSlowerStill`).

**Still open:** an edge whose own clock is slow takes tokens that have expired by the others, as in 0.9.0 (`ASlowEdgeClock.RevivesNoTokenThatHasExpiredByTheOthers`). Going by most clocks there too was weighed, and not built: the one right edge among fast ones would then lose votes that it now takes.

## The six tests

Each also fails without the early question, under `DUELCAST_RESHUFFLE`. Those failures were traced, since on a later commit the question made only the rush fail again. None lost a vote, gave a wrong answer or waited without end.

| Test | Fails in | Why |
|---|---|---|
| `Calls.AFarEdgeWithABacklogOrTheRelaysAboveIt/Flaps` | 4 of 100 | A bug: [copies slow a backlog](copies-slow-a-backlog.md). The result comes up to 3 s after the test has given up, and is exact |
| `HardPaths.ASteadyLagMakesNoLinkSeemToKeepFailing` | 18 of 40 | A bug: [a steady lag is forgotten](steady-lag-is-forgotten.md). The test looks at one moment only |
| `Delivery.ARushFillsSlowEdgesWithoutMakingAnybodyLate` | 8 of 20 | It shows [a known bug](../../docs/known-issues.md#slow-or-full-machines): while a crowd tries to join full edges, some viewers get late segments or a bridge. It was traced no further |
| `Disks.EveryNodeLosesPowerInAFinaleAndTheSameCutsAndAnExactFinalFollow` | 3 of 300 | The test awaits two more chunks of a host, but the result is shown for only 1 s. She had one saved, and was then rightly told that the battle had ended |
| `Taps.AreAnsweredBeforeTheirViewerIsHandedOn` | 10 of 40 | The test expects the new picture, which takes about 1.5 s at best in its lag. The edge refused the tap after 1.6 s, in time and before it handed the viewer on. The same shuffles do so without the drain |
| `FullLinks.ComeToRestAfterAHiccup` | 1 of 176 seeds | The test takes any queue of 0.2 s for a lasting one. That link had come to rest. In the next minute it had two queues of about 0.25 s, 30 s apart, and each was gone within 4 s |

**A regression that stays:** a last model-made test sent one timestamp that was a day ahead, and that edge then took tokens whose `nbf` was a day away (`FastPlatform.MakesNoTokenValidEarly`). Without time servers, the edge cannot tell that from a fleet that is behind the platform, where a refusal loses votes. That was the worse bug, so the fix is kept. Letting time servers refute such a timestamp was not tried.
