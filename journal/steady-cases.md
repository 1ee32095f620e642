# Cases that failed now and then

CI had twice failed in a test on real processes that passes as a rule. So the 166 cases of `tests/bugs` were looped in random order on 5 cores, mostly with 10 or 11 booked.
That is over twice CI's crowding, and compilers often ran on the same cores. There were about 950 runs, and each case had at least three.

| Case | Failed before | Cause | Fix | Failed after |
|---|---|---|---|---|
| `record/lag-delays-close.py` | 7 of 59 | An edge took a lag for a jam | In the product | 0 of 51, three at a time beside compilers |
| `record/sound-edge-gives-way.mjs` | 1 of 16 | A sound edge believed two that stuttered | In the product | 0 of 9 |
| The five that use `clients/breaks.mjs` | 2 of about 17 | The test decoded each segment before it fetched the next, and fell over 15 s behind | It fetches all first | 0 of 15 |

`clients/host-on-a-slow-uplink.mjs` asked for 20 chunks of 30, though there are 60 now. It asks for 40, and gets 58 to 60.
The nearest to its limit is `clients/lossy-machine-keeps-its-work.mjs`, whose losses have no seed. It [does go over that limit now and then](bugs/lossy-edge-gives-way-late.md).

## A lag's newest resends

An edge [gives resends a second](bugs/lag-delays-close.md) to prove needless, and three that have not are a jam. But a link makes its needless resends only when it is next used.
In a failed run the count went 10, 8, 3, 2, 0, and was judged at 3. The resends of the last half second are now left out, and if only they would make a jam, the edge looks again half a second later.
So a real jam can be told later, but is never dropped unless its resends prove needless. The simulator's TCP has no needless resends, so only this case tests the rule.
The known case with a lag of 220 ms still closes 3.5 to 5.7 s late.

## A refused dial at the start

The sound edge [disbelieves a stuttering one](bugs/sound-edge-gives-way.md) only if that has not missed it in turn. In the failed run, one had started earlier, and its refused dial counted as a miss for 10 s.
Its posts were in step with its stops, so it noticed none. An edge that has missed another now looks at the clock every 150 ms.
`StutteringEdges.MakeNoEdgeGiveWayThatHasJustStarted` failed before. A longer wait at the case's start would have hidden the bug.

## What failed

About 18 runs of the lag's case at once, beside a build, overloaded the 5 cores for ten minutes. 21 runs failed, most with no verdict, and one lacked two finals when it ended. They are not in the table.

## Again for 0.10.0

CI failed in `clients/lossy-machine-keeps-its-work.mjs`, by [a new bug](bugs/lossy-links-pass-for-a-lag.md) that showed in nearly half of all runs. So one green run says little of a case with unseeded losses.

The cases outside `timing/` were then played over twice each, 11 at once on 7 cores that lost about 30% of their time to the hypervisor. The tests in JavaScript were played twice, two at once on 4 cores, and all that could run there passed. Two cases failed once each:

| Case | What it saw |
|---|---|
| `record/renewed-behind-a-dark-door.mjs` | All votes counted, but the closes came 24 s late. Six at once on three busy cores gave no verdict |
| `record/large-audience-hides-a-lost-edge.mjs` | The close came 23 s after zero, without the twelve votes |

In both, one process plays hundreds of viewers. In the first it needs 80% of a core while they all dial. That process was probably starved, but neither run was traced.

`LoadRun.RealVideoKeepsThePromises` failed once under the sanitizers, with its processes short of CPU. It had booked 2.1 cores and needed 4.7. Most such tests needed about twice their booking, probably since mixers start decoders.
The bookings now follow those measurements, which makes CI longer. On five or six cores of its own, that test passed 12 of 12.

## On slower cores

CI's machine uses 30 to 60% more CPU time for each job than ours. Crowding does not show what that does, so a real-time thread took a third of each of 7 cores, and for three minutes a half.
There were about 600 runs of 254 cases, each at least once. The first 190 had whole cores, with 11 booked, so some cases never met the slower ones. Other work often shared the cores.

| Case | Failed before | Cause | Fix | After |
|---|---|---|---|---|
| `record/renewed-behind-a-dark-door.mjs` | 1 of 4 at a third, and 3 of 3 at a half | One thread played 420 viewers. Once it fell behind, their dials timed out, and the new ones kept it full | Each battle's viewers have a thread, as in `renewed-beside-a-live-edge.mjs` now | 11 of 11 held at a third, and 12 of 12 of the other |
| `pages/old-chunk-stops-host.mjs` | 1 of 1 at a half | By a profile at a third, the page's thread was 80% busy, mostly with drawing 720p without a GPU | It films 12 frames a second | 11 of 11 held at a third |
| `api/proxy-restart-under-a-crowd.mjs` | 2 of 4 with 1.3 and 1.6 times less CPU time for the proxy | Its tenth of a core is near the proxy's limit, and buys less work on a slower core | The share grows with the CPU time of `haproxy -c`. The viewers join one by one, as they once swamped the first proxy | 32 of 32 held, in 4.8 to 8.4 s of 12 |

Each still fails without its fix. The first ended `forced` once strangers stood for nobody and a tie counted as an outage. It held without only the first of those rules, and on 0.9.0, which has its fix.
The second had four chunks refused when the page kept the waiting one. With the earlier recipe for HAProxy, the third failed 5 of 5, and 13 of 14 before its joins were spread.

A model-made review accepted all three changes, but found two of them less strict. The page's case has a lighter workload. The proxy's share grew by 1.27 to 1.5 times on busy cores,
so that case could miss a loss of a third of the proxy's capacity. It still failed with the earlier recipe at three times the share.

These were tried and dropped:

- **Gauging the cores by a loop of arithmetic,** or by one start of HAProxy. Both gave the proxy so much that the earlier recipe mostly passed. With a busy core as the norm, the case still failed 1 of 31.
- **Threads for `large-audience-hides-a-lost-edge.mjs` and `full-link-loses-votes.mjs`.** Each then failed 1 of 3 on full cores. As they are, they held in every run, at a half too.
  In the first's failure, links fell silent 8 s before zero, and the close did not wait for the twelve. That is untraced. A pause of all nodes or of the crowd's edge at that time did not repeat it, nor did resets in the crowd.

`record/two-edges-movers-force-close.mjs` failed 1 of 10, with only 191 of its 600 viewers served, when the cores had about three times CI's bookings. It is unchanged. Like `rolling-restarts-force-close.mjs`, it plays them all in one thread, which needs nearly half a core.

## Cores of their own

Five cases now take turns on four cores that no other job may use: the three in which one thread plays a crowd, and the two that had been made less strict.

| Case | Tried | Outcome |
|---|---|---|
| `pages/old-chunk-stops-host.mjs` | 30 frames a second, on four cores of which a real-time thread took 37%, as if they were 60% slower | 4 of 4 held, so it films 30 again. At a half it had failed, and that was not repeated |
| `api/proxy-restart-under-a-crowd.mjs` | Without the gauge of its cores | 6 of 6 held, in 5.7 to 6.8 s of 12. But the gauge stays: own cores are no faster, and it had failed 2 of 4 on cores as slow as CI's. Without other cases beside it the gauge reads 1 to 1.13, where it read 1.27 to 1.5 |

Each job's log now ends with its threads' waits for a core. In a full run on an overloaded machine, the worst thread of a case or a test in JavaScript lost 180 ms of its worst second in the median, 525 ms in one of ten, and 890 ms at most.
None of those 293 jobs failed by it. Two failed with 170 ms, which pointed at the product, and both then failed in every repeat. So no further driver was found that needs mending, but one run says little.

## One rig

Four rigs in JavaScript each had their own namespaces, node processes, fleet files, admin calls and firewall. Those are now in `tests/bugs/lab` once, and the checker's fleet and the record's share one plan.
What stays apart is on purpose: the auditor plans with `duelcast fleet`, the pages' tests run `duelcast up`, and the record's cases keep the nginx settings that they were written for.
The move broke three files of the pages' tests for half an hour, as they imported from the auditor, and the lint does not resolve imports in plain JavaScript.

## Open at the release of 0.11.0

Two full runs of CI took 19:04 and 18:11, and each failed one job of about 9,600. The first was [a rare wait of the commands](bugs/dead-proxy-holds-commands.md).
In the second, `FleetRun.ViewersOnLoopbackAreBlackedOutAndStayOnTheirMachine` saw 0.6% of the segments cross the network. That was not traced, and the test is unchanged.

The first was [a fault of its rig](bugs/dead-proxy-holds-commands.md). The second's scenario was played 122 times more on 0.11.0's code, eight at once on five cores. No segment crossed the network, so that is still not traced. Three of those crowded plays broke `gapless` once or twice.
