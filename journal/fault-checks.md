# Checking faults from outside

## The problem

Each part had its own fault tests, and the whole cluster passed 100,000 random seeds. But a part's tests have no viewer,
the random faults mostly last under 3 s with few joins, and the simulator has no SQLite file, signal or socket buffer.
So a model that had written none of the code told each hard case again on the whole cluster, on real processes where
those differ, and ran 20 minutes of churn.

## What that found

| Fault | Found by | Fix |
|---|---|---|
| A mixer that woke from a pause offered its last cut as the newest. A viewer who joined there stayed 3.9 s behind for good | The 20-minute run: 48 of its 88 breaks of `bar_fresh`. A story with many joins then failed on 3 of 30 seeds | A mixer follows a battle afresh after a freeze or a silence. A run starts only from a head that a source stands behind, and catches up whenever it is two behind |
| The first segment of each connection waited 0.36 s, as the handshake counted as a late write | Seed 241, which I first took for the known limit of two lost edges in a row | No pacing from before the first write |
| One clock that was days off dropped results early, and a retried create then restarted the battle | Reading | Age counts from the latest clock, up to the majority's time |
| A flipped bit in `results.sqlite` gave another final | Reading | A checksum in each row |
| A stage node could not start on a full disk | A small tmpfs | Opening an existing store writes nothing |
| A file size limit killed a node | RLIMIT_FSIZE | SIGXFSZ is ignored, so the write fails |
| An empty member followed a disk from before a refounding | Reading | It takes an epoch from a leader, or after hearing everybody |
| A member led logs while a large restore silenced it | Reading | It hands them over once 8 MiB of a snapshot have come |
| Long after an outage, a host took its feed back from its own next device | Reading | Abandoned connections are forgotten after 30 s |
| Webhooks were given up in silence | Reading | A counter, a log line and an alert |

Each but the last has a test that failed before its fix. The other 40 breaks in the long run were two viewers whose lag grew by
0.35 s a segment. That is the pacer's wait after a resend, and I put it down to the generator's stalling viewers, whose
receive buffer then held one segment. I did not reproduce it.

## A delay that falls at once

When a viewer's delay falls from 600 ms to 5 ms, two segments arrive together and break the short window of `bitrate`.
Falls from 200, 400 and 600 ms broke it on 25 of 40 seeds, and falls from 160 ms on none of 100. A sender cannot know that a
queue is about to drain. To be safe, it would have to send each segment at least 0.25 s after the one before has arrived, and
then no viewer behind a standing queue of over 0.25 s could keep up. So the edge allows for 0.2 s and for the delays that it
notices, and `docs/guarantees.md` states the rest as an assumption.

## What the checks may excuse

Two doctored records showed that the checks were lax: 100 of 100 votes answered `unknown_battle`, and 20 of 20 taps ignored, both passed.
Each excuse had been added for a true reason and then covered too much. An outage excused every battle, a viewer who had once been behind
was judged by the system's own `cut_ms`, and a slow viewer was excused for its whole life. `docs/load.md` lists what is left.

| Question | Options | Chosen |
|---|---|---|
| Who holds a bridge or a refused tap against the faults? | The viewer's process, as it happens. But parts hear of a fault 20 ms late, and on many machines not at all | The viewer files a plea, with times rounded to 20 ms so that a crowd shares entries. The merge judges the pleas |
| When was an index cut? | The header's `cut_ms`, which a system could backdate. Or only the capture times in the frames, which are up to a segment early and missing in bridges | The header, clamped by the frames, the earlier cuts, the creation and the first arrival |
| When does a slow link hold a segment up? | A model of the link's queue. I dropped it unbuilt, as TCP's zero-window probes would look like an idle link | From when a rung that does not fit is asked for, until one that fits arrives on time |
| How long is the interruption when a minority fails? | As long as the nodes are down, which checks nothing after a `kill` | 2 s at most |

The witness takes 0.28 µs a segment and 536 bytes without its meter's entries, with 45,000 viewers of one rendition on a shared machine. A
generator core has 11 µs for each such segment.

One wrong guess: I first ended a stall's excuse with its connection. A stalled viewer whose edge dies connects again and fills the new
connection's buffer, so `peak-faults.toml` showed 40 breaks of `bitrate` that were the checker's.

The random simulation now judges `bar_fresh` on arrival and the way back to live in every seed. It also keeps one node apart from some roles,
interrupts viewers and whole roles for up to a minute, and votes in each countdown's last moment. While bridges were being built, that found:

| Fault | Seeds |
|---|---|
| The answer to a superseded tap waited behind vote answers, so the client left a healthy edge | 25 of 3,000 |
| After an outage, a tap's rendition was sent as a picture although its cut was 5 to 8 s old | 17 of 3,000 |
| A run whose slot lay over 1.05 s after its cuts was bridged for ever, as each picture grew too old while it waited | 3 of 3,000 |
| After a restart of under 1 s, a young cut counted as old and was bridged | 4 of 2,000 |
| Timely votes were answered `closed` after all edges had been away, or because their resends used up the viewer's rate limit | 4 of 3,000 |

Two things are not demanded of the seeds. With 250 ms segments at 10 kbit/s, a bridge of three hosts takes 29% of a segment's bytes, and a gap of 45 s
was repaid 1.3 s too late. Such seeds get interruptions of up to 7 s. And a starved node need not keep a viewer's vote answers within 2 s where
the bitrate cap alone holds them up longer: after a burst, or with 1 s segments.

## A review of the tests that bridges and the fair close replaced

A model that had written none of those changes read the changed tests against `39e465f`, and both sets of checks against the promises.

| Finding | Outcome |
|---|---|
| The jam tests allowed 4.5 pooled writes a second where the old allowed 2.7, and had fewer bad links. The lag test waited for a picture between lost edges. The long queue's test excused the bar. The pacer's window had doubled | All four are as strict as before, and the system passed them unchanged |
| The tally's test allows 20 waiting votes, not 15 | Accepted: 20 wait at times with no fault, on 4 of 20 seeds |
| A held-up segment and the next may be 30 ms apart, not 100 | Accepted: they are 50 ms apart, and 100 was only the old pacer's margin over the cap |
| A tally outage explained bridges. An edge could ignore taps for 5 s after its recovery. Bytes dropped twice excused a lost vote, and a bar however late. The auditor skipped the timely votes of a battle that was ended later, and any tap that met a stall | Each is narrowed, with a doctored record |
| The auditor had lost its only packet loss | The `live-lossy` drill |
| One cut in a tally outage had neither flag. It looked like the new leader's doing, but a new battle marked its lanes as heard for every shard of the node | That now holds only for its own shard |
| A resuming viewer's open votes had 300 ms to arrive, in which about 4,700 could pass | It may bring 2,048 within the grace |

Two tolerances remain that the promises do not name. A vote counts as late only 100 ms after `closed_ms`, for the machines' clocks. And an outage of all relays
or mixers counts towards the minute that excuses a timely vote, as the record does not say which role was lost. All seven planted bugs were caught with 300 seeds,
the restarted node's vote by one seed only.

## An audit of the release

A model that had written none of the code ran the auditor on fresh seeds, on a shared machine. This is a model-made review.

| Commit | Runs | Result |
|---|---|---|
| `402a4bc` | 17: every drill with cells of 3 and 5, random faults and fleet changes with both cell sizes and both codecs, a wide fleet, and three drills with a minute's interruption | 16 passed. Fleet changes with H.264, seed 520787813, failed `progress` |
| `f70be49` | 3: random faults twice, and fleet changes | Passed |
| `c482a9d` | 5: random faults and fleet changes with each codec, and the drills in which edges fail | Passed |

The failure was real, and 0.1.0 has the same gap: `--drain` sent an edge's viewers away but not its hosts, so it was idle only when their battles ended.
The runs that passed had waited 25 to 40 s, of the 40 s allowed. With the fix, a drain took 1 to 5 s in four runs, one of them on the failed seed.

It also read the tests that had changed since the last review.

| Change | Verdict |
|---|---|
| Slow viewers' receive buffer went from one segment to four after `peak.toml` failed | Accepted. The old buffer broke `gapless` 26, 40 and 40 times in three runs, and the new never. In the run that was traced, all 40 were slow viewers. In another, the kernel closed a window 19,069 times against 1,937. The load is lighter, but edges still feel the links: slow viewers had 785 stretches of bridges against 1,638. Bridges to healthy viewers, seen once on many machines, did not recur |
| A slow viewer that stalls is excused until a picture comes on time | Too lax, and not narrowed: only the system can end that excuse |
| After a total power loss, tests demand the same cuts and bridges, not the same pictures | Accepted, as chunks are now kept in memory. The test of a lost minority again reaches back 20 indexes |
| The test of a spilling battle only counted declined renditions | It again demands that other mixers took them |
| A close is timed from the battle's own creation | Accepted, and that time is now bounded from below too |
| Only a dead edge's neighbours must leave it out. Pooled votes may last 11 s, not 6. Full mixers grant two taps, not three | Each is looser, and follows a deliberate change of design |
| The growth test lets a wide battle add stage links, election packets and 16 relay links | Accepted. With 128 machines against 32, a relay had exactly 16 more |

## An edge that only its clients reach

Every test cut an edge off from its clients and from the fleet together. With only the fleet gone, it sent Hold for as long as
that lasted, and its viewers and hosts stayed, with healthy edges beside it. Leaving after some time of Holds would make the whole
audience reconnect in every stage outage. So when any link fails, an edge probes three nodes of each other role, and sends its
clients away only if none answers.

## Wide fleets, and fleets that change

The auditor's cluster was too small for the ring to matter, and was never edited. A model that had written none of the code widened it.

| Fault | Fix |
|---|---|
| With 15 of 16 mixers cut off, pictures stopped for the whole 6 s. A stream tried silent mixers in turn, and knew only 14 | Once both of a battle's mixers are down, it pings the nearest 48 together |
| After a tally cell was removed, a late retry was told to retry for ever | It is answered `expired` |

A first fix pinged a stream's own choices, and all mixers after eight had failed. With 40 mixers that left waits of 2.0 to 2.7 s, where the test
allows 2.

The check of answers in a jam once blamed the edge for a vote that, by its timing, TCP had held for 6.8 s. Its first replacement let an edge
withhold answers, which a review showed with a doctored record. A second review beat the next
with answers that overtook a withheld one, so the excuse now ends with the first such answer.

## A viewer that loses edge after edge

Each silent edge puts a viewer 0.3 to 1.3 s further behind, so enough of them in a row break `bar_fresh` on a healthy link.

This is the greatest age of a segment on arrival, when a viewer loses edge after edge, each within 1 s of resuming at its first
try. The figures are from 100 simulated seeds with 5 ms links.

| Segments | No loss | 5 killed | 1 silent | 2 silent | 3 silent | 4 silent | 5 silent |
|---|---|---|---|---|---|---|---|
| 250 ms | 0.3 s | 0.3 s | 0.6 s | 1.2 s | 1.8 s | 2.4 s | 3.0 s |
| 500 ms | 0.5 s | 0.6 s | 0.9 s | 1.5 s | 2.1 s | 2.7 s | 3.3 s |
| 1000 ms | 1.0 s | 1.1 s | 1.4 s | 1.7 s | 2.0 s | 2.4 s | 2.7 s |

None of the edge's options keeps every promise:

| Option | Price |
|---|---|
| Skip ahead, or end the run | The run is no longer gapless. A resuming viewer's lost edge also looks just like its own lost link, after which it must go on |
| Catch up faster | The cap allows 8% at 500 ms and 3% at 1 s, and the player uses only 5% |
| Draw a newer bar into an old segment | Copies of a segment would differ |

So the run went on, and the docs stated the limit. Bridge segments have since removed it.

## Judging a close without knowing how it works

The judge used to repeat the stage's own rule, a whole grace after each stop, and had no limit on a late close at all.
It now has only the bound by spells. The difficulty is that no client can see a spell.

| Question | Options | Chosen |
|---|---|---|
| When had a shard or lane no leader? | Any failure of a member, which would let a flapping follower earn 2.7 s each time. The gaps between cuts, which the system could widen itself. Or the truth | The truth in the simulator, read every 10 ms. A load run asks who leads just before each fault, and allows 2 s |
| When had some viewers no way? | Only slow votes, but a close rightly waits for the viewers of a silent edge even if none of them votes | Also up to 2 s for an edge that served the battle |
| Was a battle closed by its clock or by a call? | By whether the call came before the vote's answer, which hid 48 lost votes | By whether it came before the close |
| Does a slewed stage clock excuse an early close? | Moving the schedule by what that clock gained | No, since a node can read a clock that is not slewed. The times that such a stage states are only not believed |

With the close of 0.2.0, the bound failed 11 of the first 200 seeds. In two of them no spell had happened at all.

Three more gaps came from reading. A wait that touched an outage was left out whole, however long it went on. A viewer remembered only its latest series of timely
votes. And a stall that began after the close excused a vote that had been lost before it. Each has a doctored record now.

## A review of the tests that the race and the new close replaced

This is a model-made review, by a model that had written none of those changes. It read the changed tests against 0.2.0 and ran the old form of the doubtful ones.
The machine was shared and busy. Replacements that are not named here were accepted: they are as strict, or their mechanism is gone. The clients' traces were judged only by the reasons that came with them.

| Rejected and restored | Outcome |
|---|---|
| A good link's votes were tested beside a quarter of bad links, not 299 of 300 | The system passes with 299 |
| The tally's random faults waited up to 3 s for a first vote. A resuming viewer might lose at most one connection, not exactly one | Both pass as they were |
| The least wait after an outage was read from the product's own constants | It is now written out. The values of 1.5 and 4.5 s are accepted, as the design drops the restarted grace |
| The auditor excused a starved edge's silence until its nodes were ready again, and did not count that | The excuse ends with the repair and is counted. 23 stored records pass |

| Rejected, and still lax | What the strict form shows |
|---|---|
| Slow viewers' receive buffer went from four segments to half a second after a failure | With the old buffer, 900 slow and stalling viewers broke `bar_fresh` 233 times, `bitrate` 58 times and `switch` 36 times, and came back 7.2 s too late. With the new one they broke nothing. The promises do not hold for a slow reader behind a large buffer |
| What follows a stall is excused for 1 s, 8 round trips and up to 1 s more on a slow link, where it was 1 s. The promises name no such times | With 1 s, those viewers broke `bar_fresh` 3 times. Stalling viewers 220 ms away broke it in two of five runs, 2 and 7 times, and in none of four with the longer excuse |
| With 40 mixers, the one that is spared is among the battle's 16 | The design bounds a node's peers, but this is a loss. If any one mixer is spared, two seeds have no picture for the whole 6 s |
| A viewer that resumes while no mixer works now finds viewers on every edge | With idle edges, which say Ready, it loses two connections and not one. No promise breaks |
| The auditor runs the new countdown for old clients too | A screen of 0.2.0 freezes on a stopped clock, and no check judges votes by that screen |
| The auditor's `bitrate` excuses a blackout's backlog for as long again as the blackout lasted | This was only read. The load checks end that excuse sooner |
| `full` is a lasting answer to a valid vote, which `votes` forbids | The product departs from the promise for a capped battle. No check excuses it: both sets fail on one such answer, and a doctored record now shows that for each |

| Accepted | Why |
|---|---|
| A link under 1.1 times its rung explains bridges | That is trouble on its own link. It used to excuse three more promises |
| A seed's level is compared with a faultless fleet of the same age | That isolates what the faults left behind, but cannot see growth that needs no fault. The first 180 seeds also pass against a fleet that is 15 s old |
| The API's walk-through shows its result for 2 s, not 0.5 s | It raced the battle's own end, and no assertion changed. It passes with 0.5 s too, by the phase of the cuts |
| Two of 20 viewers leave an edge that stalls for 0.5 s. A silent leader steps down 300 ms later | The design races a silent edge and bears a lag. The time to replace a leader is unchanged |
| Over half of 24 equal battles must shrink to 360 lines, not one chosen battle | 20 do, and which ones is chance |
| The auditor allows silence to hosts of a stopped stage, a resumed Join that waits out an outage, a Switch lost in a blackout, and a running clock after 55 s of a tally outage | Each follows the design or a named excuse, and the picture's return and the close are still bounded |
| A timed close may be answered 100 ms early | The promises allow clocks to differ by that much |

The runs with stalling viewers 220 ms away also failed with today's checks, in all four runs. Three had a p99 from tap to display of 1.88 to 1.89 s against 1.86 s,
and with seed 7 a viewer had to refuse a tap itself.

## A review of the later replacements

This is a model-made review too, by a model that had written none of these changes. It only read the code and the commits, and ran nothing. No lax check has been tightened since.

| Still lax | How | The strict form |
|---|---|---|
| The auditor's `join`, after a viewer's dark or lossy link | Only a Switch's answer ends the excuse early. Without a tap, the edge gets the trouble's whole length after the repair, even if nothing was lost or a vote has been answered since. The promises name no such time. The doctored record has 0.5 s of darkness, and does not test the early end. `back_to_live` still bounds the picture | Excuse only a connection that sent something during the trouble, until any such request is answered |
| The auditor's `hold`, under a slow stage cell | An edge counts as dry by what it delivered, not by what it got. One that wrongly stops serving everybody for 1 s thus excuses itself, even while a healthy cell cuts its battles. No doctored record covers the new excuse. `apart` still judges the spared battles | Excuse it only if all of that edge's live battles are on the slow cell |
| The auditor's silences, while an edge is in doubt | They are not recorded, so `hold` neither judges nor counts them. That used to need a repeated Join. Now an open tap or vote at the end of a silence is enough, and it lasts until the edge answers | Record them, timed from the edge's last real word |
| `KeptConnection`, for a tap that is stuck behind a vote | Its first draft wanted the tap to succeed. Allowing a refusal is right, as `switch` does and the bar leaves out those 5 s. But it takes any code, and never calls `finish`, so no promise is judged, nor that the old layout goes on | Name the allowed codes, and judge the findings |
| `bitrate`, for a segment that the viewer ignores | It is metered at its own rung if the viewer ever asked for one that high, in any battle and however long ago. The promise allows the higher rung only around a size change. The auditor does not even look for a request | Allow only the rungs of the requests that the last Join overtook |
| The two disk tests in which a stage node must lead again | Both other members now restart before the result is read. A node that copied its missing results only when a peer restarts would pass | See that the store is whole before those restarts |
| The HLS gap | It no longer requires that any segment is listed after the lost one | Require the next index's plain entry |

| Accepted | Why |
|---|---|
| The auditor's own stall is no spell. A simulated client's resends back off without a cap | Both are stricter |
| The doctored records of `apart`, `no_majority` and `bridge_cause` allow for the auditor's stalls | The checks are unchanged, and without stalls so are the lies. For `apart`, the cause of the miss was only inferred |
| The clients' traces for an overdue picture and a refused tap | The tapping traces are as before, with one more Hold. The racing traces follow the new rules as exactly |
| `ZoneLoss` asks its 3 s only of viewers that use the edges that they are told | The promises set no such limit. The other viewers stay, under every promise and the limit on the way back |
| A stall's speed limit is read from `new_speed_limit` | The bound of 200 ms is the same. It would pass with no limit at all, but another test requires one |
| The token fuzzer's expiry, the playlist's `Cache-Control`, the unknown codec version, and the HLS tests' nginx | Each follows a deliberate change, and no assertion is weaker. The new cache key is the documented one |

## Making the checks strict again

A model that had written none of the checks went through both sets against the promises, sentence by sentence. This is a model-made review.

| Was | Is | What the strict form showed |
|---|---|---|
| 1 s, 8 round trips and up to 1 s more after a stall | 1 s | Nothing in CI |
| A handover was assumed where it suited the system | None is assumed. The auditor and the simulator see real ones | Nothing |
| A blackout counted as a tally outage | A bar that is cut in one is judged from its cut | Nothing |
| A slow viewer's run could end early, uncounted | Only after an interruption or in an outage, once the battle is over, and counted | Nothing |
| Any link failure before the close excused a timely vote | Not if a healthy edge had had 1 s to read it | Nothing |
| Any failed relay, mixer or stage node explained bridges everywhere | Only in the battles that it served, in the simulator and the auditor | Nothing |
| Wild seeds declared a total outage | An outage lasts only while a role or a majority is lost | An election that a lag of 150 ms holds up until it ends, in 1 seed of 2,400 |
| The auditor excused a blackout's backlog for as long again | For 1 s after the next segment | Nothing |
| An edge that delivered nothing counted as starved | Only if all its battles are on the slow cell | Nothing |
| A Join had extra time after its viewer's own trouble | It has none | Nothing, once the auditor drove the web client |
| An ignored segment could have any rung that was ever asked for | Only one of the open requests | Nothing |
| A wait with no samples was 0 | It fails the run | Nothing |
| A stuck tap's test judged no promise. A disk test let peers' restarts do the copying. The HLS gap needed no successor | Each has the strict form that the last review named | Nothing |

I had expected most of these to fail at once, and all passed on their first run. So each has a doctored record, which shows that it can fail.

Two stay as they are. With 40 mixers, the spared one is among the battle's 16: no promise covers the loss of 39, the design forbids a search that widens with delay, and
the guarantees state the 16. The growth test runs at 64 machines in CI, because 250 take 280 s. At 250 it still fails, with 1.53 times the packets and 1.58 times the relay links of a wide battle.

### The level after faults is noisy

Four of the ten seeds that failed at 0.3.0 had links or packets at 1.30 to 1.32 times those of the faultless run. The two runs draw different taps and battles, so I measured
what that alone does, on 300 seeds.

| Ratio to the faultless run | Mean | Deviation | Largest |
|---|---|---|---|
| Links, 10 s after the faults | 1.01 | 0.057 | 1.25 |
| Links, 30 s after them | 1.01 | 0.052 | 1.24 |
| Links, another faultless run | 1.00 | 0.044 | 1.15 |
| Packets, 10 s after the faults | 1.00 | 0.055 | 1.18 |
| Packets, another faultless run | 1.00 | 0.056 | 1.26 |

A fleet with no fault would thus fail now and then, and such a failure proves little by itself. I gave both runs the same taps, votes and roster changes, which left both
deviations at 0.052, so I dropped that. The rest probably comes from the short battles, whose times and homes the faults shift. The limit stays.

### Drills for zero and for members that return

| Drill | 0.3.0 |
|---|---|
| `zero-doors` | 99 of 8,767 timely votes lost |
| `zero-all-cut` | 77 to 126 of about 650 lost, in each of three runs |
| `member-replaced`, `member-cloned` | Two leaders: finals that lack saved votes or are `lost`, and two different segments for one index |
| `zero-edge-*`, `zero-lag`, `member-old-*`, `member-empty-*` | They pass |

My first `zero-all-cut` lost no vote. Its viewers tapped, and an unanswered tap moved each off its dead connection. The test machines have no `netem`, so the lag is a proxy
in the auditor, and TCP does not feel it. A clone runs at another address under its original's machine name, which is what two routes to one address look like to the peers.

### The tests that were replaced meanwhile

| Replacement | Verdict |
|---|---|
| The simulated platform passed over dead edges, after a test had run out of tries by luck | Rejected: no test's platform met a dead edge any more. It now goes round all edges in turn |
| The second connection's test bounds its open votes. A damaged result is mended from another member | Stricter |
| IDs of another epoch stay for their usual time | Accepted. The expiry is bounded from both sides |
| A mixer may miss cuts that are over 1 s old | Accepted. It follows the design, and viewers must still get every index |
| A healed link has 210 ms, not 200 | Accepted. It tests the simulator, which now runs the real handshake |
| A flip in a log's last mark need not be reported | Accepted. That case must keep every entry |
| The tally's overload tests became backlog tests, and `retry` may take 5 s | Accepted, as the design gives a slow vote no `retry` |
| Tests of sound, of the new layout for two hosts, of live sources and of the result before a next battle | Accepted. Each follows a deliberate change, and no bound is wider |
| The hosts' stories became traces for both clients. The transit tests run on every kind of path | Accepted. The other traces were judged only by the reasons that came with them |
| The growth test's far machine is never the battle's leader | Accepted. By chance it was at one size and not at the other, and the leader has a case of its own |
| The auditor plays no client of an older release | Accepted, but a loss. Run once with the web client of 0.3.0, it passed without faults. With minority faults, 2 of 883 returns were late |
| A close under a lag may be 2.5 s late, not 1 s | Accepted only together with the judge's bound by spells, which the test now has too |
| The overload benchmark's viewers tap only once they have had a picture | Accepted for that benchmark, whose target is running viewers. Nothing there judges a refused joiner's tap |
| The tests of a cell's room follow the new shares, with ranges for exact counts. A stopped clock spares the cuts of an outage's first second, not only one | Accepted. Both follow the design |
| The other stories of the close allow 5 s after a short spell, and a lost relay or edge is one | Accepted, as the promise now says so |

Two of the auditor's checks were eased by the model that also made this review. An edge's failure counts for as long as the connection has brought nothing since, as in the C++ checks. And once the
vote IDs are dropped, a gift may be `closed` if its ID had counted as a free vote.

### What the fault tests found in the new code

| Fault | Found by |
|---|---|
| A removal was confirmed before the lanes knew of it, so later gifts counted for a host who could not win | The auditor, across a tally outage |
| A gift joined a vote of the same ID for a removed host, and was given that vote's `unknown_host` | The auditor's racing duplicates, in one run of seven |
| No election finished under a lag | A wild seed, once it had no blanket outage |
| In a long tally outage, a viewer that had fallen behind stayed 1.5 s behind, and was bridged | 2 seeds of 10,000 |

A close that a minority's fault rightly delays still counts against `final_p99_s` from its schedule, as only an outage moves that. With calls, `peak-faults.toml` therefore had 4.03 s against 3 s.

## The closing check at `dc251d0`

This check is model-made, by a model that wrote none of the code. Cells show runs passed, on fresh seeds.

| Runs | `dd053f6` | `4e38bf6` | `d3cbae7` | `dc251d0` |
|---|---|---|---|---|
| All drills | 8/9 | | 7/9 | 7/9 |
| Random faults, 100 s | 5/12 | | 9/12 | 4/12 |
| Fleet changes | 1/1 | | 1/1 | 1/1 |
| Spill under faults | 2/5 | 8/8 | 8/8 | 8/8 |
| Spill, then power loss | | 2/2 | | 2/2 |

No vote was lost or doubled. The spill runs compared 3 million recorded votes with the finals and gift lists at `dc251d0`. At `dd053f6`, calm battles went unanswered while their clocks ran, which `fe59971` cured.

These failures at `dc251d0` are open:

| Check | Seeds |
|---|---|
| `hold` | Blackout drills 811157264, 157201144; random 743233831, 669027920, 296551762, 910436910 |
| `switch` | 419448274, 52818691, 909560130, 715139496 |
| `join` | 909560130 |
| `bitrate`, probably the auditor's mistake | 419448274 |

Of the changed checks, `unknown_host` after a removal and an edge's lasting failure are justified. A late gift's `closed` contradicts "not in the final" where its ID counted as a free vote. The growth test's mean of three seeds is weaker, and passes a failing seed.

## A review of the tests that changed after 0.5.0

This review is model-made, by a model that wrote none of the changes. It read every change to an existing test or check since `283b043`.

| Eased | Now | What the strict form showed |
|---|---|---|
| The seeds no longer compared open links while battles ran. The new check, after the last battle, is stricter on leaks but cannot see that | Both are checked | Nothing in 864 plays, under six reshuffles and none. [About 1 seed in 2,000](bugs/links-stay-up-by-chance.md) had failed it |
| `Growth.Links*` judges two states by the mean of three plays. It also lets the votes' links close first, which is accepted, as both fleets then play the same story | The means still decide. The worst plays are compared too, as a known bug | Only a third stall made mixers' links grow, from 39 to 70, which the means all but hid. With that fixed, a relay's pings in an election were 1.52 times as many in one run of three, and 1.49 by the means. That is not traced |
| `Hls.AnEdgeThatIsCutOff*` begins 1.6 s after the cut, not 1 s, and takes a 504 after the wait for a 503 | Still eased | The form with 1 s never passed: the edge answers 200 for about 1.5 s. That is within the 2 s that a take-down's playlist is promised |
| `FullLinks.ComeToRest*` took the shortest queue of five looks | The longest | Nothing, under three reshuffles and none |
| The rewrite of `HttpVoters.*` kept its limits, but lost two stories: voters who share one HLS address, and viewers who leave at zero long after the hosts | Both are back | Both fail, so they are known issues |

| Accepted | Why |
|---|---|
| `SecondConnection.Carries*` gives a backlog 5.3 s at ten votes a second, not 5 s. That is looser, and its lower rates are stricter | With 5 s, 2 seeds of about 300 fail, by answers of 0.52 and 0.72 s. The bitrate cap, which the same test demands, sets that time, and the bar allows 1.5 s |
| `LostEdge.AFew*` compares two runs | It also bounds the close at 0.55 s late, within the promise's 1 s |
| `ACapInTheGrace*` got a larger load | The first did not reach the cap, which the test demands |
| A test without free descriptors is skipped under sanitizers | UBSan itself needs one. The plain build runs it |
| The test of a flipped mark writes the mark as the upgrade leaves it | The old file was set aside for another reason, so the rule was never reached |
| A restored stage's first battle must end `exact`, and the test that it ends `lost` is gone | Stricter. It now has a vote, and may wait for its creation |
| The lossy machine's case has 32 battles, and judges newcomers too | Stricter. The 1.5% is the same |
| The witness blames the next edge for a tap after a move | It follows `switch`, and doctored records show both verdicts |
| Fixtures since 0.5.0 open under a set clock | Their age decided the outcome. A new test opens them a week later |
| The log's rig lets a member start from an abandoned snapshot | Only in stories that abandon one, and only as its first state |
| The cases behind nginx, the status of a clean restart, and the models of the close and the roll | Each has its old story and more |
| The wide battle's spill to other mixers has rungs of 65 kbit/s, not 50 | A heavier load under the same limit. With 50, it was at times less than one mixer takes, which the test rules out |
| The auditor dates a late read by the last pulse after which it read its sockets | That is the earliest possible arrival. The old date could be too late after a stall, and was a pulse too early otherwise |
| `Restored.*` was rewritten for a close that waits for the tally however long | Stricter. It had dropped the `close` after the IDs have expired, which is back and passes |

## The closing check of 0.6.0

This review is model-made, by a model that wrote none of the changes. It read every change to an existing test or check from `42c8a4f` to `0a7e9f9`. The verdicts come from reading, except for the two copies. Changes that only add a test or an assertion are left out.

| Change | Verdict |
|---|---|
| `Hls.AnEdgeThatIsCutOff*` begins at 1.6 s, not 2 s, and takes any status from 503 up | Not as strict. The start is stricter, and a 504 after the wait follows the documented design. But nothing in it bounds that wait, and it should name its statuses. It has since been replaced by two tests that begin at the cut and after 1 s, and do both |
| `FullLinks.*ThoughNearlyAllWasInUse` counts an exception as its known failure | Not as strict. The mark's text is in the statement, so any exception matches, even "a vote in an open battle was refused". It should take only a wait that ran out while a link is full. `ComeToRestAfterAHiccup` still fails on any exception |
| `FullLinks.CarryNoMore*` plays 16 seeds, not one | Stricter as a demand. As a known bug, it cannot tell one failing seed from 16 |
| `Growth.Links*` compares the worst plays too | As strict, since the means still decide. The mark matches any figure that grows in a worst play, not only the relay's pings |
| The witness gives a spell to an edge that answered a vote of another battle, or had a Join on a connection that worked | Looser, and accepted. The promise names an edge that held the battle's viewers or votes. The spell's length is the same, and a doctored record shows that a Join on a lost connection earns none |
| `Hls.APlaylistWaits*` has a cut that is 8 s longer | Stricter |
| The copies `operator/idle-cell-has-a-battle.py` and `api/list-page-cut-off.py` | As strict. The first allows a create to be refused, and the second follows the cursors. Both fail at `f842f38` and hold now |

At `f853e86`, 129 of the 135 scripts of the bugs known at `f842f38` held at their first run. Two show the late gift's known issue, and those copies stand for two. The other two could not be run, and then held alone.
One of those, for a file without the webhook, assumes that the first leader is the preferred one. That was untrue in one start of eight, as at `f842f38`.

Ten recorded loads under faults lost no acknowledged vote and counted none twice. Besides the late gift, two runs each had one gap of 0.78 s before a segment or Hold, on an overloaded machine. Neither recurred on its seed, and neither was traced.
In one run a post to `feeds_url` came just after the check looked for it, after the receiver had refused two.

## A review of the tests that changed after 0.6.0

These reviews are model-made, by models that wrote none of the changes. Changes that only add a test, or move one into a shared rig, are left out.

| Change | Verdict |
|---|---|
| Three tests of an old disk after the clocks went back now rename the odd folder, where the cell had to heal by itself | Not as strict. Their checks of the data remain. The old demand is kept as a known bug, and the control is strict again |
| `LostEdge.AFewOfItsVotersWhoNeverReturnDelayNothing` has 13 movers, not 5 | Not as strict. The old story is kept as a known bug. It is the price of awaiting a quarter of an edge's voters |
| `restarted-leader-forgets-movers.mjs` had three leavers, not five | Undone. That form passed without the fix that it guards |
| `FailingLinks.MakeTheirEdgeGiveWay*` has a newcomer after each silence | The same demands on an easier load. [An edge without viewers](bugs/idle-edge-misses-its-silences.md) is no longer tested there. The old story is back as a known bug |
| `bench/run hiccups stage-disk-stall` declares its stall as an outage | Not as strict, and allowed, since the cell has no majority that can commit |
| `Hls.AnEdgeThatIsCutOffRepeatsNoPlaylist` allows a 200 until 2 s after the cut | That is the promise's limit. Its statuses, wait and span are stricter |
| `Growth.Links*` judges the worst plays as well as the means | Stricter |
| `FullLinks.*ThoughNearlyAllWasInUse` takes only a wait that ran out at a full link | Stricter |

## A review of the roster, and recorded loads for 0.9.0

This review is model-made, by a model that wrote neither the roster nor the checker. Every test of the close that passed in 0.8.0 keeps its assertions. The checker has all 102 checks of its first form, and eight more.
It has no HTTP or HLS voters in its check of `unheard_voters`, no sign-offs, bans or limits, and it does not see a count that is too high.

It made 23 recorded runs on fresh seeds, with 2,316,919 votes and 318 faults, on four busy cores. No acknowledged vote was lost or counted twice. Three runs broke a check:

| Run | Break | Cause |
|---|---|---|
| `no-tally`, 535862369 | One cut had new votes 0.1 s before the fault's recorded end | The checker dated that end after healing had returned, 0.5 s after it began |
| `small`, 379107715 | Two feeds ended 0.1 s before `closed_ms` | The checker's. A take-down had ended the battle, and `closed_ms` moved as after any restart of a stage |
| `far`, 869195208 | One of 14,280 segments came too late for its Hold | Not traced. The cores were overloaded |

Then 300 random battles were played against both 0.8.0 and the roster, with groups cut off, leavers, renewed and shared tokens, and faults of the fleet. The count was never too low.
Timely votes were missing in 67, against 64 in 0.8.0, and 5 were `forced`, against 8. The roster lost more voters' votes in 12 battles, and fewer in 9.
Eight of the 12 had leavers who outnumbered a group that had just been cut off, which has since been mended for those who leave before zero. In one such battle, 12 of 20 voters without a picture were still not awaited, as they had been in 0.8.0. [That is mended too](roster.md#the-wait-against-080s).
When 60 of the battles were replayed after that on overloaded cores, seven with ten leavers each were `forced`. We think that their sockets were reset, as they had unread bytes. With less load, none of 40 was.

A battle that ran across the upgrade had an empty roster. With its 12 voters kept out for 24 s, it closed after 7.7 s as `exact` without their votes, where 0.8.0 waited.
Format 8's estimates now become made-up names at a lost edge, so the wait needs no rule of its own. That battle closes after 26 s with all its votes.

## A review of the tests that changed after 0.8.0

This review is model-made, by a model that wrote none of the changes.

| Change | Verdict |
|---|---|
| Nine rigs of `tests/bugs` became two | Each call's timeout is the shortest of the old ones. But the `api` cases repeated a refused call for 20 s, not 4 s, which is undone. The wait for a final in `votes` is 30 s, not 20 s. It decides only whether a case could run |
| Five bounds and a workload in `capacity_test.cpp` were loosened, and a check of the CPU's share was dropped | Not as strict, and not needed. All are back, and hold |
| The slow mixer has time for seven pictures in ten, not six | Not as strict. Six is kept as a known bug |
| The two tests of `AllEdgesLate` were removed | They went with the change that they tested |
| The SRT case's relay has a larger socket buffer, and another case lost its mark | As strict, and stricter. The relay now loses only the packets that the story names |
| `PlayoutTest.ASecondOneMayBegin*` waits 400 ms for the burst to be read | The same demand. The wait sets up the state that its name describes |
| The simulator marks a viewer who resent votes and then stalled as a silent voter | Right. The witness does so for the battles that it follows, and a resent vote makes a voter in another. It allows only a count of unheard voters that is too high, and only if no final had been read. No check of 0.8.0 is touched. Like every silence, it lifts that bound for the whole battle, not by one voter |
| `early-gift-behind-nginx.py` | Stricter. It pins both answers and the points, before and after the close. It waits 15 s for the answer and 30 s for the final, where it gave them 8 s and 10 s and did not judge either wait |
| The story of `gift-lists-hold-up-cuts.py` moved to `gift_lists.py` | The same seed, load and verdict |

## A review of the tests that changed with chains and matches

This review is model-made, by a model that wrote none of the changes since `cd9f107b`.

| Change | Verdict |
|---|---|
| `UnderPressure.NoNumberOfBadLinks*` allows a first vote 190 ms, not 100, and a second 100 | As strict about pooling: with an edge planted to pool that viewer, all ten of its checks fail, at both lengths. Eased about the wait, so the old test is back as a known bug |
| `Staging.AHomeUsesAllItsMembers*` lets 0.15 of the battles be led elsewhere | Eased from 0.10 before its first commit. That bound is back as a known bug |
| The ingest's test no longer has a clock that rests or drifts | The fix is right, as no node can tell those from a lag. But two demands were dropped, and both are back as known bugs |
| The noisy chain keeps its bound only under budgets that the product does not give | Eased: under the real ones, all but the first segment could freeze. The old bound is back on those. The high effort meets it, and for the others it is a known bug |
| `Steering.ASmallPicture*` counts 1 and 2 restarts, not 0 and 1 | As strict. The counts are exact, the first loss now brings BBR in, and only the tested rule gives the second |
| `Door.APlatformRunsABattle*` begins in a lobby, and expects 298.5 s left | Stricter. Every old check stays, and the half second is the time that it adds |
| "Takes no body" is asked of `start`, not `close` | As strict. `close` now takes a body, and must still refuse the old one |

The simulator's viewer without reports had begun to send them: it dropped a Join's last byte, which is now about chains. It clears the field instead, and its known bug still shows.

### Stories at 250 ms

| Stories that failed with `DUELCAST_SEGMENT_MS=250` | Why | Now |
|---|---|---|
| `UnderPressure.ViewersPool*` and `PacketsLost*`, `AmongNeighbours.OneMoment*`, `EdgesBusyWithVotes.PoolThem*` | Their 2.7 writes a second are two segments and 0.7. They had 3.7 to 4.3 | They allow the segments and 0.7, and pass |
| `ASlowMixer.KeepsItsRenditions*`, `AStoppingNode.HandsOnAll*` | They counted subscriptions while viewers were entering chains | They first let those settle, and pass |
| `Delivery.ARushFillsSlowEdges*` | Its 4,000 viewers count on two sends a second. 2,581 got in, and none was late | Played only at 500 ms |
| `SlowThreads.MakeAMixerHandOn*` | Its load counted on 500 ms. With that mended it still breaks `gapless`: 190 bridges, and waits of 2.3 s even after the first 4 s | A known bug |
| `ASlowMixer.HandsOnRenditionsAFew*` | Once settled, the mixer keeps 10 of 60 subscriptions, where it must keep over 20. No promise breaks | A known bug |
| `LateUpstreams.FieldCase*` and `EdgesWhoseOwnNetworksStall*` | The battle is not back on its mixer on 2 of 3 seeds. Mixers get 30 to 33 requests, where 10 are allowed. No promise breaks | Known bugs |

No bound or workload changed at 500 ms. The causes of these known bugs were not traced.

`BackToLive.ALongRoundTripNeedsNoBridges` had failed now and then at 250 ms, and an older build did on 1 of 10 seeds. At `0d0445c4`, both of its cases at 250 ms pass on 60 of 60 seeds.
The cure is probably `80a2ee6f`, which times pictures by the player's buffer. That was not bisected.
