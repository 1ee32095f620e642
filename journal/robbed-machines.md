# A few robbed machines must not sink the fleet

## The problem

A [quarter of the peak](whole-peak.md#a-quarter-of-the-peak-with-the-numbered-roster) collapsed with no fault, when 20 of its 62 machines lost 1.8 to 4.4 of their 8 cores to other tenants. The records show four steps.

1. A robbed machine's edges handed viewers to their neighbours. Each edge there was about half busy, and so offered room for four fifths more. But six such edges, two mixers and the tunnel left their machine little more than one core.
2. The takers grew to 45,000 viewers and more, where the mean was 30,000. One got 12,800 dials in a second, had no idle core left, and handed 10,600 viewers on itself. The fleet made 25,000 moves a second, and 1.07 million in all.
3. Each move took a viewer further from its battle's other viewers. With 9% fewer viewers, a machine had 22% more renditions at its edges, 64% more links, twice the packets and 1.1 more busy cores.
4. Stage members on the full machines missed their periods, up to 650 a second, also where no core was stolen. That darkened battles on all machines: a third of the pictures were gone by 25 s.

A dark battle costs more than a live one. With one of two stage cells paused, 8,000 viewers got 40% fewer pictures, and their edges used 0.73 cores in place of 0.52. So the fleet stayed down.

## The rules

- **An edge has no more room than its machine.** It posts the higher of its own load and the share of the machine's cores that is taken, stolen time included. Niced work gives way, and does not count. It needs no new threshold, since takers are chosen by those posts.
- **Members of cells go first.** They need a fifth of a core, and all their battles wait for them. They raise their priority where the system allows it, as the package's unit does.
  Lowering the edges' priority would need no privilege, but would put them behind a proxy on the same machine, and would count their time as niced.

## What each gained

`bench/run machines --machines 8 --cores 4 --edges 3 --mixers 1 --robbed 3 scenarios/peak.toml --scale 0.019 --segment-ms 500 --overload` has 152,000 viewers. Three machines lose half of each core.
Each row is one run on 32 quiet cores, with the kernel's grouping by session turned off.

| Rules | `gapless` broken | A vote's answer, p99 | Final, p99 | Verdict |
|---|---|---|---|---|
| Neither | 259 | 0.42 s | 1.5 s | Failed |
| The machine's room | 0 | 0.19 s | 6.4 s, untraced | Failed |
| Cells first | 7 | 0.19 s | 1.3 s | Failed |
| Both | 0 | 0.19 s | 1.2 s | Passed |

At 0.015 it passed with neither and with both. **The rehearsal does not collapse,** so it shows little. It has no tunnels and one stage cell, all its machines are neighbours, and a kernel can move work away from a thief that it sees.

On 64 machines that lost as many cores as before, [the next run](whole-peak.md#the-quarter-again) kept all its viewers. It had other changes too.

## Shedding before the worst

That run no longer collapsed, but its edges handed on 850,000 viewers. Its records show three faults of the rule.

- **Edges shed only once they were late, and a robbed machine is too weak for moves by then.** One lost 2.8 cores at 45 s and 6.4 at 54 s. It had under 0.6 idle cores for 7 s, and still 11,000 of 22,000 viewers.
  Those left when its link resent 3,300 packets a second, and four neighbours then sent 60,000 bridges. That fits the run's broken `gapless` before its last close.
- **A lull of one second made a robbed machine a taker.** One that lost 4.7 cores throughout was sent 3,000 viewers twice, and shed them again.
- **The largest battle's viewers went first, so takers collected them.** A machine with no theft grew to 65,000 viewers with 2.3 cores idle. The finale added 1.8 busy cores there and 0.8 on the mean machine. It had three quarters of the broken `switch`.

An edge's lateness follows its machine's taken share, with theft or without:

| Taken | 0.7 | 0.8 | 0.85 | 0.9 | 0.95 |
|---|---|---|---|---|---|
| The worst edge in the median second, ms | 3 to 4 | 7 to 10 | 11 to 16 | 25 | 61 to 72 |

A model replayed that run's stolen cores on a ring of 60 machines, with 1.9 cores fixed and 75 µs a second for each viewer. It has no rush of joins, so it moves fewer than the run did.

| Rule | Moves, thousands | Viewer-seconds on machines over 0.95, thousands |
|---|---|---|
| The run itself, to 59 s | | 1,071 |
| Shed at 0.95 | 441 | 1,468 |
| Remember the theft for 10 s, and shed at 0.92 | 447 | 947 |
| **The same with a reserve of 1.25 times the theft** | 568 | 455 |
| That, remembered for 30 s | 517 | 762 |
| That, with the theft not smoothed | 794 | 297 |
| A reserve of 1.5 times | 892 | 813 |

**We had hoped that a machine could shed once.** But theft changes within seconds, and the fleet has too little room for a large or lasting reserve: it only overfills the others. So the rule buys earlier moves, and not fewer.

Each edge now draws its own order for the battles that are on several edges. A battle's movers from one edge go to one neighbour, so its renditions move and do not multiply.

## Moves that feed on themselves

In the finale of that run, machines with hardly any theft handed on 100,000 viewers. Their edges were 25 to 50 ms late, with a core idle, which no viewer notices. But one look that was 50 ms late sent 30% away at once, and with them every viewer who tapped.

A move costs about as much as its viewer does in 5 s: 9,100 dials in a second took a machine from 4.4 busy cores to 6.9. So the round made all six edges late enough for the next.
One machine went from 48 to 83 ms late and from 35,000 viewers to 22,000, just in the storm, and then had 2.2 cores idle. Nearly all broken `switch` of that storm were on two such machines.

On a machine that is 70% taken, an edge now sheds at once only from 150 ms, when viewers begin to report. It pools votes from 50 ms, as before, so pooling comes first. A shortage that lasts a second still starts paced rounds.

The run's 19 breaks of `bitrate` were all beside stolen cores. Its two examples had two segments 40 and 70 ms too close, which fits a run that catches up with no room for jitter. That room is needed only for pairs, so longer segments now keep half of it.

## The run with those rules

**It was worse:** 45,837 runs were ended, and `bitrate` broke 124 times. The worst robbed machines were empty in time, as meant. But their viewers had filled twenty others to 45,000 and more, beside machines with 6,000 and three idle cores.

- **Nothing evened the machines out again.** One that had shed offered no room for 40 s, and afterwards was sent viewers only by an edge in trouble. The heavy ones had under 0.5 idle cores in the finale, found no neighbour with room, and ended runs in the rush that followed it.
- **150 ms was no cure for the moves that feed on themselves.** A machine with 54,000 viewers and four idle cores lost 1.7 to 2.6 cores for three seconds, which it could have borne. It sent away 20,000 a second until 4,000 were left, with no core idle, and they arrived too late for their pictures.
  Three such cases fit most of the 67,000 broken `gapless` of viewers who had just moved.

So a full machine now sheds slowly however late it is, one pause starts no round on a crowded one, and a heavy machine that is on time passes viewers to lighter neighbours. A loop that is full on its own core still sheds at once.
A full machine that is not robbed makes hardly a move until it has been behind for a second, since its waits count only then. We had meant a round to start sooner, and kept this after the next run.

The next run ended 1,826 runs, broke `switch` once and `gapless` 32,465 times, and stalled 0.6%. It had other changes too, and other machines.
Most of those breaks came from two machines with over 40,000 viewers that lost 3 to 4 cores within two seconds. No pace of moves saves such a machine, since it is over its capacity before it has made any. One of them still shed 14,000 in a second, perhaps because its link seemed slow.

## Not built

A stream that is late pings its upstream up to 33 times a second, for however long that lasts. In the collapse that made 4,200 of a machine's 36,000 packets a second, and acknowledgements for them. Its looks are about a tenth of a dark edge's CPU.
A race could rest for a tenth of its age. That would cheapen the collapse, and would not prevent it.

## Members on robbed machines

In [the whole peak](whole-peak.md#the-whole-peak-with-0110), one member led a shard for half a minute on a machine that had lost half its cores, and gave it up only after three seconds of missed cuts.
Another lost its shard in an election, so it did not rest, and was handed it back as its usual leader while 3 to 5 cores were still stolen. A member went by its own loop alone, which was a third busy.

A member now reads the edges' figure for its machine, and counts as short of CPU while that is robbed. It hands its logs on, is given none, and stands last in elections.
In the simulator such a member leads nothing after 5 s, where it led for good. If all machines are robbed at once, half the logs move once. No run on many machines has had this rule.

## Viewers who had left, and were still played there

8c331768 played `peak-machines.toml` at 0.15 and 250 ms on 64 machines. One machine lost 5 to 6.5 of its 8 cores for 47 s, and `gapless` broke 35,242 times, mostly on other machines.
We suspected a mixer or a relay that had kept its work. But bridges rose almost only on its six neighbours, which had its viewers.

- **About three fifths were the collapse itself.** The machine needed 4.1 cores, had 2 within three seconds, and still held 13,800 viewers. Nothing here mends that.
- **From 18 s on, the rig kept the machine down.** Its edges had a few hundred viewers at most, but its parts played 4,650 of other machines' edges. They took half of the cores that were left, and up to 31,000 packets a second on its link.
  In the finale that choked the link, and closes waited for its edges.

About 3,100 of those had dialled machines that the scenario will fail, whose parts are on players and had no road. We take the others for viewers who had raced or waited in line, since one with an open connection could not travel.
Now players have roads, and a viewer whose second connection wins gives it up, travels and dials again. That handshake counts against the system.

On five namespaces we stopped one machine's edges for 2 s, unannounced. Each has three runs.

| | Viewers who travelled, of 2,330 who raced | Segments that crossed a network | `gapless` broken | Stalled |
|---|---|---|---|---|
| Before | 18 in the first | 15% | 0, 1, 2 | 0.51 to 0.52% |
| Now | All in the first | 0 | 1, 1, 0 | 0.51 to 0.53% |

**That went too far.** In the whole peak one machine stood still for about 0.4 s, and its viewers raced to edges all over the fleet. Its parts found the roads to 668 others silent, went from 1.0 to 2.5 cores, and kept it full for 5 s.
Viewers with no connection take such roads too, so we do not know the winners' share. A winner now travels only by a road that is open, as those to a robbed machine's takers are. The table is of the wider rule, and no run on many machines had the narrow one when this was written.

## Movers who took two seconds

0dc4b1f8 played the quarter at 500 ms while the mean machine lost 0.95 cores. Edges handed on 770,000 viewers, and `gapless` broke 89 times, 84 of them for viewers who had just moved.

- One machine had lost up to 4.8 cores until 17 s. In a lull from 31 s it took 20,000 viewers, and from 48 s it lost 3.5 to 5.6 cores again.
- The examples left two of its edges that had stood still for about 0.5 to 0.7 s, so they began their moves a period behind. The takers that we read were on time, and no link dropped a packet.
- The rig adds its own stalls to that, which no phone has. The robbed part reads the Goodbye late, and the road crosses the robbed link. 141 journeys took over a second, which is enough to explain the 84.

The records do not say whether those were the same viewers, so that is a guess. The report now counts bridged movers by how long the generator held them up, and excuses none.

| Not built | Why |
|---|---|
| Pictures up to 2 s old where segments are 500 ms, which the fresh bar allows | It changes a promise, and the way back to live |
| No hand-on of a run that is behind | After a stall all are, and stalls add up for those who stay |
| Roads that are open beforehand, and a write in the same turn | They save a round trip once, and about 50 ms by our estimate |
