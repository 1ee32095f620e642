# Load follows capacity

## The problem

At a quarter of the peak on 62 machines, three were short of CPU while the fleet was half idle, and the run failed. Two had lost 3 of their 8 cores to other tenants, and one had a slow processor.
Only edges reacted at all. They did so once their timers were 50 ms late, sent everybody to the same two neighbours, and took viewers again at once. A hypervisor's steal between two turns of the loop was not counted.

The runs here had four cores of a shared host, of which about a sixth was stolen. The generator was often over its 50 ms, so only large differences mean much.

## The choice

One figure for every role: the share of its time that the loop needs, with waits for a core and the time by which it overslept its timers. A node is short from 85%, sheds down to 70%, and gives work only to nodes well below that.

- **Nobody reads a quota or `/proc/stat`.** Those know only some causes, and say nothing of what is left for one process.
- **A limit shows only once it is reached.** A throttled edge that has shed enough falls from 100% busy to 15%. So each role remembers a shortage for a while, and an edge grows back by 3% a second.
- **A rendition moves only once another node has admitted it.** A plain refusal would have been less code, but where all mixers are full it would have ended running views.
- **The largest battles' viewers go first.** Their renditions are on the other edges already, so a move adds no stream and no peer.

## How fast an edge sheds

In the simulator, one of four edges with 600 viewers each gets 1.1 or 0.7 times the CPU that it needs.

| Rule | At 1.1: shed, where 140 would do | At 0.7: the longest wait for a picture |
|---|---|---|
| Follow the measure all the time, at 40% a second at most | 214 | 3.7 s, with bridges |
| **Rounds.** 25% a second while timers are on time, and a whole round at once when they are late | Under 200 | 0.84 s, with 354 shed |

We guessed that a little at a time would suit both. But a viewer that leaves costs more for a moment than one that stays, so the measure rose while the edge shed, and it overshot. And once an edge is behind, its turns grow to half a second:
its links fall silent, its viewers report and race, and it looks at its own load only twice a second. Every moment of that is dearer than a needless move.

## A slow mixer

5,000 viewers of 150 battles, on three mixers, one of which gets 0.6 times the CPU that it used. One run each, and each row adds to those above.

| Rule | Stall share | Taps refused, of about 2,050 hit | Back to live, too late by |
|---|---|---|---|
| No rendition is handed on | 6.6% | 68 | 4.3 s |
| A tenth in each period | 3.7% | 57 | 1.1 s |
| A picture that waits 0.3 s for a thread counts as a shortage, and a third of the late ones go | 0.67% | 23 | 0 |
| **All that the mixer makes late go** | 0.41% | 0 | 0 |

Only the last passed. A mixer's threads leave its loop idle, and the measured cost of its jobs takes seconds to rise, so neither was a sign in time.
In the simulator, a mixer whose threads drop to 0.7 of what they need loses no picture. At 0.6 it drops the end of its first burst, which costs 3 to 6 bridges for 20 renditions: an offer goes only with a picture.

## The whole scenario

`peak-slow.toml` at scale 0.0012 passed three times of three, before that last rule. Taps of those hit were shown in 1.1 to 1.4 s, votes were answered in 0.16 s at most, and stalls were 0.14% at most.
With that rule it passed once more, with 0.9 s, 0.11 s and 0.08%. **This scale is mild:** with all handing on and the new pooling switched off, one run kept the service bar too, with 1.5 s, 0.66 s and 0.47%.
Two runs that were cut to 56 s closed a battle 4 s late. That was not traced, and came before the roster.
At 0.002 the generator fell behind on four cores. Calm `peak.toml` at 0.001 passed before and after, once each, with taps at 0.79 s and votes at 0.09 s.
The slow machine's stage and tally members need little CPU, and its tally member kept its lanes. Handing on logs has been seen only in the simulator.

## Those who resume come first

`first-fault.toml` is the top battle's finale, in which one of three machines loses power. At scale 0.009, all edges shared one core, so the whole fleet was short.

| Build | Runs | Stall share | Vote answers, p99 | Taps of those hit, p99 | Back to live, too late by |
|---|---|---|---|---|---|
| 0.8.0 | 3 | 4.0 to 8.6% | 2.1 to 4.1 s | Over 1% refused | 0.7 to 5.3 s |
| **All changes** | 3 | 0.01 to 0.27% | 1.0 s | 0.8 to 1.2 s | 0 |
| Without pooling for resumes | 1 | 0.03% | 1.0 s | 1.0 s | 0 |
| Without pooling for unread taps | 1 | 0.02% | 1.0 s | 1.2 s | 0 |
| Without both | 1 | 0.96% | 1.0 s | 1.0 s | 0 |
| Without the door's rule | 1 | 0.13% | 1.0 s | 1.7 s | 0 |

Either reason to pool does here. The first acts before anything is late, and the second needs no fault. Pooling for resumes at first went by the loop's share alone, but a dead edge's viewers all come before that has risen, so it is scaled to the runs.

All these runs fail, since newcomers wait 3 to 9 s. They also break `switch` 5 to 64 times, and more often with the changes than without. **We guessed** that those were resumes which a late edge had refused, and let such a resume
wait at the edge while all nearby were full (the commit "Let a resume wait where every edge is late"). That left 54 and 65. They were newcomers who tapped while they were being refused, and whose clients then refused the tap.
With `--picture-first` at scale 0.012 no promise broke in four runs, and stalls were 0.95 and 1.35% with the wait, against 0.01 and 0.29%. So it was taken out.

## A standing queue is a jam

An edge saw a jam only by the onset of resends, and a link with a deep queue loses nothing until it is too late. It now is jammed for as long as TCP's round trips to three machines exceed their least by 120 ms.
The top battle's finale at scale 0.005, on five namespaces whose links carry 16,000 packets a second behind a queue of 1 s:

| | Vote answers, p99 | Stall share | Taps refused, of 5,382 | `gapless` broken |
|---|---|---|---|---|
| Without | 12.4 and 4.5 s | 29 and 3.9% | 163 and 297 | 9,860 and 818 |
| **With** | 1.6 and 1.0 s | 0.7 and 0.05% | 0 | 0 |

A lag of 60 ms each way or more looks the same. Votes are then pooled and the door is rationed until it ends, or until TCP forgets its least round trip after 5 minutes.

## Refusals after 2 s

On 62 machines, 203 of 1.2 million taps broke `switch`, and the five that were listed were answered at 2.02 to 2.09 s. A client refuses a tap itself at 1.9 s, so its timer must have been late.
The C++ client rang no alarm until it had read all its thread's sockets once more, lest it blame an edge whose answer lay unread. With thousands of busy sockets that can outlast the 100 ms that are left.
A client whose deadline has come now reads only its own. A test shows the old order and the new. That this was the cause on those machines is reasoned, and was not run there.

An edge also dates a tap by when its bytes reached the machine, which TCP knows. Before, it went by its timers, which stay on time while input queues up.

## What a review found

The review was model-made. Each run was made once, with thin media on four cores.

**A lasting lag passes for a jam, and from less than we thought.** 1,400 viewers on four edges cast 2,500 votes a second, which took 22,000 packets a second without a lag. The lag lasted 31 s, so the end after 5 minutes was not seen.

| Lag each way | Packets a second | Vote answers, p99 |
|---|---|---|
| 30 ms | 16,000 at first, and 21,000 again after 9 s | 0.96 s |
| 50 ms | 13,500 to the end | 1.46 s |
| 60 ms | 14,000 to the end | 1.50 s |

Edges with 100 viewers each pool nothing, and answered in 0.53 s at 50 ms and 0.61 s at 60. So pooling costs 0.9 s here and saves nothing that is short. It is a known issue, with `AmongNeighbours.ALastingLag*`.

**A mixer at 0.6** keeps viewers waiting for 2.0 s and breaks `gapless` in the simulator. That was a known issue too, until [rescues](stolen-cores.md).

**Handing on during timed closes lost no vote.** Every battle was timed and lasted 8 s, and a slow spell came every 10 or 12 s. All closes in the last two runs were `exact`, and no promise broke in any.

| Slowed | Votes counted | Viewers sent on | The latest close | Closes with unheard voters | The service bar |
|---|---|---|---|---|---|
| An edge, 4 times, to about 0.85 | 77,519 | 787 | 0.09 s | Not recorded | Kept |
| An edge, 5 times, to 0.5, with TLS | 457,253 | 1,375 | 0.54 s | 4 of 48, with 1 to 57 | Missed: 3 of 660 taps were refused, and joins took 1.6 s |
| A machine, 5 times, to 0.7 | 308,735 | 1,894 | 0.46 s | 6 of 46, with 1 to 165 | Kept |

None of those unheard voters lacked a vote. The count may be too high, and the judge allows that under any fault.
The simulator shows when it happens. An edge with 400 viewers that drops to 1.1 before zero leaves nobody unheard. From 1 to 4 s after zero it leaves 35 to 71, and the close is 0.4 s later.
Our guess is that the close does not wait for a mover's last ping at its new edge. At 0.7, three of six such runs sent bridges, one left 225 unheard, and three closed 4.8 to 6.3 s late. These are known issues, with `ASlow*EdgeInAFinale.*`.

## A calm peak at a fiftieth

`peak.toml` at 0.02, on 32 cores with the generator, in turn with 0.8.0. Media is thin and on loopback, and waits are p99.

| Program | Join, s | Vote's answer, s | Viewers a core | Passed |
|---|---|---|---|---|
| 0.8.0 | 9.8, 0.537, 0.537 | 0.139, 0.096, 0.096 | 12,937, 13,222, 13,530 | No, yes, yes |
| 905a8d6d | 11.3, 0.537, 0.532 | **0.881**, 0.102, **0.668** | 12,540, 13,384, 13,521 | No, yes, no |

Both first runs also broke `switch`, and waited longest for the host's processors. We did not trace their joins. An earlier attempt, on a host that was far more crowded, ran out of time in all six runs.
So the roster's commit costs joins nothing, but votes' answers have become worse. Two more runs, which logged each reason to pool, had 0.76 s and 1.0 s:

- In the first, only one edge's late timers were logged, in one second. That rule is as in 0.8.0.
- In the second, up to six edges pooled during the finale because a viewer resumed there. One resume at a loop that is 80% busy is enough, which comes close to the rule that the earlier study rejected.
- Our first guess was the roster's round of pings. None took 15 ms.

The generator also has 21 parts now, where it had 12, and waits twice as long for a core. But with `--parts 12` the answers still took 0.95, 0.096 and 0.90 s.
Resumes now start the pooling only if the runs would more than fill the loop. [whole-peak.md](whole-peak.md#on-one-machine-first) has what that gained under faults.
