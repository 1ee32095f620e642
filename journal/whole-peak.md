# The whole peak, through faults

The target is `peak-machines.toml`, unscaled, on at most 2,048 cores. [fleet-runs.md](fleet-runs.md) has the runs of earlier releases, none of which passed it.
Media is thin here, there is no TLS unless a row says so, and nearly all segments stay on loopback. Waits are p99.

## Questions that one machine cannot answer

1. On 62 machines, 203 of the unscaled top battle's taps broke `switch`. We blamed the client's late alarm, by reasoning only. Is that gone? One machine holds a twentieth of that battle, and never showed it.
2. A quarter of the peak failed there because three machines were short of CPU. Does [handing on](load-follows-capacity.md) cure that, on processors that really differ and links that really fill?
3. Does the [roster](roster.md) hold when 1.1 million viewers on 240 edges join one shard's battle at once?

All three need the top battle's audience, so 64 machines of 8 cores are the smallest fleet that answers them.

## On one machine first

All with 500 ms segments. The second commit pools votes for resumes only if they would overfill the loop, where the first did so at 80% busy. The two alternated on 32 idle cores.

| Run | cd9f107b | b7eeaf13 |
|---|---|---|
| `top-battle-machines.toml` at 0.05 | Only [the final](late-finals.md) fails, 3 of 3. Votes are answered in 1.2 to 1.4 s | The same, and 0.38 to 0.40 s |
| `peak-machines.toml` at 0.01 | 3 of 3 fail on refused taps, answers of 1.8 to 1.9 s and a close 1.2 s too late. Two also on joins, and two on `switch` | One passes. One fails only on the final, and one also on a close 0.23 s too late |

On a machine that was also compiling, cd9f107b passed `peak-slow.toml` at 0.01 three times of three, and `peak-faults.toml` at 0.002 three times of four. It passed `peak-machines.toml` once of three, and failed once only on the final.
In the other two failures, and in one of three runs of the top battle, the generator was over a second behind.

## The first runs on 64 machines: the rig choked the slow ones

b7eeaf13, on 62 machines and 2 players, for 77 core-hours. Other tenants took 0.7 of a machine's 8 cores on average, and 3.6 on the worst.

| Run | Outcome |
|---|---|
| `top-battle-machines.toml`, unscaled | Failed, and far worse than 0.8.0 had. The close came 62 s late without 30,846 timely votes. `bitrate` broke 50,043 times, `gapless` 4,927 and `switch` 2,483 |
| `peak-machines.toml` at 0.24 | Never seated its viewers, in three attempts |

The edges did as designed: a machine that had lost half its cores handed on 6,000 viewers in the finale's first seconds. But the generator went on playing those viewers from that machine, so each of their packets now crossed its link,
which is one thread on the same scarce cores. The link went from 1,700 packets a second to 77,000 and filled. Its viewers heard nothing and dialled all over the fleet, and the machine's own edges lost their relay.
From 36 s on, that machine's 18,000 viewers got about 100 pictures a second, and it never recovered. Handing on had made the machine's load larger, which no phone's leaving does.

| Cure | |
|---|---|
| Keep viewers on their machine, as 0.8.0's generator did | Then nothing can be handed on, and that run failed too |
| Move the viewer's whole state to another machine's part | Faithful, but the client, its witness and its schedule would all need a wire format |
| **A ferry:** the viewer stays, and the other machine holds its socket. All that go there share one connection | Adds up to 25 ms to a round trip, which counts against the system |

Five namespaces with links of 14,000 packets a second showed the same. They had 10,000 viewers in a finale, and one machine slowed to 1.1. One run each, and the second build also had cheaper lone votes.

| | The busiest link, packets a second | Join | Vote's answer | Stalls | Verdict |
|---|---|---|---|---|---|
| Each viewer's own connection | 18,272 | 4.4 s | 2.7 s | 1.9% | Failed |
| The ferry | 9,159 | 0.30 s | 0.85 s | 0.09% | Passed |

So the three questions were still open, and went to 64 machines again.

## The second runs: a crash that needs 65,536 voters

940675e9, which also leads shards from their homes, on the same shape of fleet, for 60 core-hours. Other tenants took 0.7 cores on average, and 4.3 on the worst machine.

| Run | Outcome |
|---|---|
| `top-battle-machines.toml`, unscaled | Failed, narrowly. 30.4 million votes were exact and answered in 0.45 s, and taps that were hit showed in 0.81 s, at 16,853 viewers a core. Cold taps took 1.008 s, `switch` broke 13 times, the generator was 50.4 ms late, and the final took 7.4 s |
| `peak-machines.toml` at 0.24 | No verdict. It carried its 1.92 million viewers through the storm and the first faults. Then 113 edges crashed, from the top battle's end on, and our own time limit ended the run |

- **The crash.** A close empties the roster, so a report that was answered after it told the edge that all names were kept again. The edge then looked up a leaver whom it had forgotten. Only a battle with a sampled roster could do that, and no test had one. `LargeRoster.*` does now.
- **The 13 taps** were all on machines that had lost over 2 cores. Our guess is newcomers: the generator had them try all four of that machine's edges, whatever the directions said. They now try one, and then the fallbacks that were named.
- **Handing on worked.** About 70,000 viewers left the slow machines during the finale, and no gap or bridge came of it.

Question 3 is answered, and 1 nearly. Question 2 needs the quarter again.

## The third runs

c3715f93 with the fixes of 1b15745a, for 44 core-hours.

| Run | Outcome |
|---|---|
| `top-battle-machines.toml`, unscaled | Failed on cold taps at 1.004 s, and the final at 6.9 s. No promise broke. Votes were answered in 0.45 s, and hit taps showed in 0.81 s, at 17,837 viewers a core. Every final came within 1.8 s of the close |
| `peak-machines.toml` at 0.24 | Failed. Its 8.5 million votes were exact and answered in 0.97 s. Joins took 12 s, a close was 22 s late, and 1.5% of the cold taps were refused. `gapless` broke 34,521 times, `bitrate` 9,522, `switch` 1,035 and `bar_fresh` 43 |

**The cold taps are probably those made during the move to the next battle,** whose joins took 0.87 s, against 0.54 s on one machine. So question 3 was not answered after all. In those two seconds one stage member sent 1.4 Gbit,
where it had sent 0.15. We take that for the roster: an edge reports every name until it learns of the sample, reports them again after 150 ms, and the leader logged them all. It now leaves out those that its roster would drop.

**The quarter had three kinds of trouble,** nearly all from one machine that lost 4 to 5 of its 8 cores from 36 s on, just as it took over a dead neighbour's viewers.

| Whose | What | Left to try |
|---|---|---|
| The rig's | The generator still takes 1.5 of the cores that are left, and was 0.8 s late there. The ferries bring the pictures back, up to 730 Mbit/s on another such machine. Violations gathered on the neighbours' edges, which fits ferries that were held up | Send a segment over a ferry once, or move the viewer's state |
| The product's | Its mixers kept 4,000 to 5,500 renditions for 20 s while they got a fifth of their usual CPU | Hand on without waiting for a picture to carry the offer |
| The product's | About 100 closes of one stage member were 4 to 22 s late, most of them waiting for quiet after a loss. Probably that machine's edges were lost and found again and again | Have an edge that keeps being lost give up its last viewers |

Six other machines lost 3 to 4 cores for a few seconds before the first fault. They handed on their viewers and recovered, but one of those spells cost 2,650 bridges.

## The fourth run

Does the thinner roster bring the cold taps under 1 s? Only a battle of this size fills a link with its names.

fa3e8f1d, for 26 core-hours. `top-battle-machines.toml`, unscaled, **failed only on [the final](late-finals.md), at 6.39 s.** Every final showed within 1.56 s of the close as it came, and no promise broke.
Joins fell to 0.68 s and cold taps to 0.84 s. Hit taps showed in 0.80 s, and 30.4 million votes were exact and answered in 0.43 s, at 16,969 viewers a core. Five machines were short of CPU in the finale.
That is one run, on other machines than the last, so it does not show how much of the gain is the roster's.

The whole peak was not tried, since its quarter fails.

## On one machine, with segments of 250 ms

fa3e8f1d and 0d0445c4 alternated on 32 idle cores. The first two scenarios ran at the same time.

| Run | fa3e8f1d | 0d0445c4 |
|---|---|---|
| `peak-faults.toml` at 0.002 | 3 of 3 pass. Hit taps take 0.80, 0.89 and 0.68 s | 3 of 3 pass, with 1.09, 0.82 and 0.94 s |
| `top-battle-machines.toml` at 0.05 | 3 of 3 fail only on the final | One does. Two also break `switch`, 1 and 9 times |
| `peak-machines.toml` at 0.01 | **All fail:** closes 0.6 to 1.1 s too late, `switch` 0, 4 and 20 times, joins up to 4.7 s | **All fail:** closes 1.1 to 5.9 s too late, `switch` 20, 26 and 1 times, joins up to 5.5 s |

So the new default is worse here than 500 ms. Its edges take 1.7 times the CPU, and the local cluster is still sized as for 500 ms, which is our guess at the cause. Three runs cannot tell the two commits apart.

## What really choked the quarter's slow machine

Its packets by kind gave another cause than we had guessed. Its mixers were not short of CPU: they got no cuts, as the link was full of clients' packets, 55,000 a second.
Its neighbour had just restarted with an empty edge, and so drew those whom the slow machine handed on. A machine that a fault will take had no dock, so they dialled it themselves. The players' viewers did the same in the other direction.

Now every machine has a dock, a segment crosses a ferry once, and the parts go before the edges when a machine is short.

Two questions need real links and real steal, but not the top battle, so they go to 16 machines:

4. Does a machine that loses half its cores now get lighter by handing on, with no promise broken?
5. Does `peak-machines.toml` pass with TLS and full bitrates, with every viewer across the network and links half full?

dfaf50a6, for 11 core-hours. Both failed.

**4. No.** One machine of 14 lost 5.3 of its 8 cores from start to end, at scale 0.05. Its edges handed on 95% of their viewers, but playing them and the ferries' bytes took 2 of the 2.7 cores that were left.
The generator fell 5 s behind there, and `gapless` broke 163,460 times. Sending a segment once saved only a fifth of the bytes, since those viewers were spread over about 50 ferries.
So we built the option that we had avoided: a viewer that dials another machine **travels** to that edge's part, with its client, its witness and the rest of its schedule. It took about 350 lines, as both ends are the same build and share a clock.

**5. No.** Joins took 2.6 s, and `bitrate` broke 116 times. Links carried 1.0 Gbit/s on average, but one carried 1.9 and at times 2.7, and all those violations were on its edges.
We had left `edge_mbit_per_s` at its default, so nothing told the directions that four edges share 2 Gbit/s.

61b0a33a had both changes, on 16 other machines, for 8 core-hours. **The thin run passed,** with 42,276 viewers travelling, though no machine lost over 3.1 cores.
The TLS run failed again, with `edge_mbit_per_s = 200`. One machine lost 6 cores for some seconds, and its link with them: `gapless` broke 697 times and `bitrate` 106. Joins took 8 s, as full edges refused them.

Question 2 now goes to 64 machines again, as it is and with every battle timed.

## The quarter with travelling viewers

61b0a33a on 64 machines, for 41 core-hours. Other tenants took 0.4 cores on average, and up to 4.5. Eight machines were short of CPU at times, and about 200,000 viewers travelled.

| `peak-machines.toml` at 0.24 | Tap, and if hit | Join | Vote | What failed |
|---|---|---|---|---|
| As it is | 0.81 and 1.11 s | 0.79 s | 0.53 s | Only one close, 0.63 s later than its spells allow |
| With `timed_share = 1` | 0.81 and 1.00 s | 0.54 s | 0.51 s | A close by 0.45 s, the final at 13.7 s, one bridge, and one tap that its client had to refuse |

The closes waited for the cut-off machine's edge, which rationed its dials as it returned, and so passed for full. The bridge and the tap were not traced.

## The local cluster was too small for 250 ms

`peak-machines.toml` at 0.01 with the default segments, alternately on 32 idle cores. The second commit sizes by segments a second, and has the other changes of its time too.

| | Edges | Join, s | `switch` broken | Passed |
|---|---|---|---|---|
| 0e32164a | 12 | 20.6, 21.9, 0.45 | 309, 186, 2 | None |
| e50a66c3 | 16 | 0.49, 1.13, 0.65 | 0 | The last two. The first had a close 1.4 s too late |

## The quarter on a harsher day

cc6013fc on 64 machines, for 51 core-hours. Other tenants took 0.7 to 1.0 cores on average, and five machines lost 5 or more for long spans. Both runs failed, so the fleet was not grown to 256.

| `peak-machines.toml` at 0.24 | Tap, and if hit | Join | Vote | What failed |
|---|---|---|---|---|
| As it is | 0.81 and 0.81 s | 0.75 s | 0.85 s | 20 closes, by up to 5.2 s. The final, the way back to live, `gapless` 4,233 times, `bar_fresh` 47 and `switch` 2 |
| With `timed_share = 1` | 0.81 and 0.99 s | 0.59 s | 0.97 s | 98 closes, by up to 12.9 s. The final, the way back to live, `gapless` 1,365 times and `switch` 4 |

Over nine in ten of those bridges came after 59 s. That was the rig's doing: viewers stopped travelling a second before the schedule's end, lest the other part had finished. Parts now wait for them.

8fee1c5e played the TLS run on 16 machines a third time, for 5 core-hours. It failed on joins of 7.5 s, five bridges in the setup and `bitrate` once, the last two on a machine whose link carried 1.8 to 2.6 Gbit/s.
So we had been wrong to blame full edges for the joins. They were those of the parts whose four nearest edges were cut off: their question for the next battle went round those four for the whole 8 s.

A review found that a traveller with an attempt open at each of two machines went to and fro, so the counts of travellers above may be too high.

## A question for 256 machines

6. What fails only at the whole peak? No smaller fleet has the top battle's finale on top of 40,000 other battles, 1,000 parts that travel to each other, or 2,000 nodes in one fleet file.

f960726f played the quarter first, for 41 core-hours. Other tenants took 0.9 cores on average, and over 4 on three machines for long spans. It failed, with taps at 0.81 s, and 1.42 s if hit.
Joins took 1.95 s and the final 3.1 s, three closes were up to 2.8 s too late, one viewer was live again 0.02 s too late, and there were 21 bridges.
`bar_fresh` broke 30 times and `bitrate` 19, all in one battle on one edge, which fits [one viewer who is slow and also stalls](bitrate-cap.md).

**The whole peak then gave no verdict,** for 333 core-hours. We grew the fleet although the quarter had failed, and although its last step had stood still for 80 s, which we had not traced. That was a mistake.

- The first seating was too slow, which cost 75 s and the second another 50 s of waiting.
- All 8 million viewers were seated. Through the storm, the finale and the move to the next battle, they got at least 94% of their pictures in every second. No fault was on then, and no promise was judged.
- One machine had lost 5.5 cores from the setup on. Its link collapsed, and stayed so after its viewers had gone: it made about 3,000 dials and 5,000 resends a second to the end, its nodes' among them.
- The first machine waited for that one at every step. So the faults came at about 60 and 122 s, in place of 32 and 40, and our own time limit ended the run.

Faults now leave the slowest tenth of the machines behind. On 12 namespaces, with one machine's command stopped for 9 s, both faults came on time.

| Left to try | Whose |
|---|---|
| A node whose dials keep failing must dial less, so that its link can drain | The product's |
| A hand-over of a shard stops its battles' clocks for 0.5 to 1 s, and two make a close late | The product's |
| A slow machine's edge that turns clients away holds up closes, and that is no spell | The product's |
| A collapsed machine's hosts, newcomers and racing viewers cannot travel, and its record may never come | The rig's |
| Leave out machines that are sick before the run starts | The rig's |

## Making one run fit the budget

**The 80 s were the rig's own wait.** Since viewers began to travel, every part stayed until the last moment at which a final could come, lest another part still send it somebody.
That moment added up the outages of all eight faults, although they come in two groups: 154 s after time 0. So our time limit had ended the whole peak at 156 s, probably seconds before its verdict.
Parts now say when they rest, and how many viewers they have sent and received. Two equal looks with nobody on a road end the run. On 13 namespaces, `peak-machines.toml` then finished 61.9 s after time 0.

**Steal stays with a machine.** The six that lost 4.6 to 5.6 cores in that run had all lost 1.9 or more in its first seconds, three minutes earlier, against a mean of 0.4. Three that lost 4.0 to 4.4 had shown nothing.
On the one that collapsed, half of the packets before the collapse were on no node's port. We take those for ferries, which save nothing when each part has a line to 255 docks.
A generator on 2.5 cores is no fair stand-in for 30,000 phones, so `--spare` leaves out the machines that are slowest in a trial of 2 s. A run with it says less about slow machines than one without.

A second setup cost 125 s, which is 70 core-hours. With `--one-setup` the run fails instead, and is still judged. We tried that on 12 namespaces, with one machine's parts stopped across time 0.

## The whole peak with 0.9.0

Question 6 is still open, and the budget holds one run of 256 machines, or several quarters, but not both. The quarter's known causes were each mended on one machine:
[the viewer who is slow and stalls](bitrate-cap.md), [hand-overs and full doors](calls.md), and [the dials](bugs/full-link-stays-full.md).
We chose the whole peak without a quarter that had passed, since it is the project's target and no release since 0.3.0 has been judged on it.
It also answers a seventh question: does a trial of 2 s find the machines that will lose their cores?

**It gave no verdict, and we lost its records.** The build was e4a78553, with `--spare 20 --one-setup`. Starting 256 machines cost 118 core-hours, where we had counted on 100.
That left about 255 s to copy the program and play, and we had estimated 220 s for a healthy run. The 20 spare machines left as they should. When the time ran out, the first machine had neither broken down nor seen all parts finish.
A minute was left to fetch the logs, and we missed it. So we do not know whether the copy, the setup or the run was slow, and neither question is answered.

We had made the same mistake twice: a run of 256 machines with no margin, before its quarter had passed. That budget would have paid for about ten runs on 64.
A further try should print the first machine's log as it goes, and have time for two runs.

## On one machine with 0.9.0

e4a78553 with the default segments, on 32 cores that ran nothing else of ours. The scenarios took turns.

| Run | First | Second | Third |
|---|---|---|---|
| `peak-faults.toml` at 0.002 | Passed | Passed | Passed |
| `peak-machines.toml` at 0.01 | Passed | Failed: `fault_hit_tap_to_display_p99_s` is inf, `join_p99_s` is 4.03, `final_p99_s` is 3.375, `back_to_live_excess_s` is 1.633 | Passed |
| `peak-slow.toml` at 0.01 | Passed | Passed | Passed |
| `top-battle-machines.toml` at 0.05 | Failed: `final_p99_s` is 6.324 | Failed: `final_p99_s` is 6.193 | Failed: `final_p99_s` is 6.291 |

The failure of `peak-machines.toml` was not traced. c78b154c had passed it three times of three, and `peak-slow.toml` twice, while the third shared the machine.
That commit also played the TLS run on 16 machines a fourth time, which [failed](../docs/scaling.md#runs) with joins mended to 0.68 s.

## A quarter of the peak with the numbered roster

Four runs of a quarter had failed with 0.10.0, at 500 ms because one stage member's loop drowned in voters' names at the mass close, and at 250 ms because nothing stopped the decline.
The [roster](edges-keep-names.md), [the edges' levels](overload-levels.md) and [the placement](even-machines.md) have changed since.

On one quiet machine with 32 cores and the default segments, df43bc5f failed `peak-machines.toml` at 0.01 three times of three, twice by its finals alone (3.9 and 4.1 s). At 500 ms, 029d9e4b passed one of three.
82c98029 then passed three of four, and `peak-slow.toml` at 0.01 and `peak-faults.toml` at 0.002 once each. The fourth failed only by its finals, which [waited for a lost edge](late-finals.md) and all showed within 1.9 s of their closes.

One machine has one stage cell and no tunnel, and loses a fifth of its edges where a fleet loses a 64th. So these questions need 64 machines:

8. Does a stage member still fall behind when 9,600 battles close at once, or when the top battle's audience moves on?
9. What fills a machine's tunnel, by kind of message?
10. What else fails `peak-machines.toml` at 0.24 and `top-battle-machines.toml`, at 500 ms?

**Both runs failed, and the first collapsed.** The build was 0a6da387, on the 64 fastest of 68 machines. The two cost 57 core-hours with the start.
Other tenants took 1.2 of the mean machine's 8 cores, where earlier fleets had lost 0.4, and 1.8 to 4.4 cores of 20 machines.

| At 500 ms, p99 | Tap | Join | Vote | Final | `gapless`, `switch` broken | Runs ended | Viewers a core |
|---|---|---|---|---|---|---|---|
| `peak-machines.toml` at 0.24 | Refused | 81 s | 71 s | Never | 1,567,097 and 33,825 | 685,701 | 9,200 |
| `top-battle-machines.toml` | 0.9 s, and 1.5 s if a fault hit it | 0.78 s | 12.5 s | 15.1 s | 437 and 669 | 0 | 11,100 |

The top battle's 30.6 million votes were exact. Its votes of the finale's first seconds waited up to 17 s, though the mean machine had 2.9 cores busy, and the close waited for them.
In the peak 3,459 checks found no final by the run's end, and 443 a `forced` one. The generator was 3.2 s and 0.1 s late.

The peak's 1.92 million viewers were all seated, and it began to sink at time 0, half a minute before its first fault. [Robbed machines](robbed-machines.md) has the cause.

| The mean machine at | -16 s | 0 s | 12 s | 24 s | 45 s | 80 s |
|---|---|---|---|---|---|---|
| Viewers | 30,000 | 29,600 | 28,500 | 27,400 | 15,300 | 13,600 |
| Busy cores | 4.6 | 5.3 | 5.8 | 5.7 | 5.8 | 5.4 |
| Packets sent to other machines, a second | 11,300 | 16,000 | 21,800 | 24,300 | 29,900 | 35,800 |
| Its edges' links | 372 | 405 | 537 | 610 | 850 | 1,166 |
| Periods that its stage member missed, a second | 0 | 0 | 20 | 29 | 128 | 126 |

Question 8 has no answer, since the run never reached a healthy close. To question 9, a calm machine sent 200 Mbit/s: 56 of segments, 49 of chunks' spare copies, 38 of cuts and 11 of feeds.
Of its 11,300 packets a second, 3,500 were the tunnel's own, 2,500 acknowledgements, 1,500 pings and 1,000 segments.

## The quarter again

Since that run, [a short edge serves by seniority](seniority.md), [offers no room that its machine lacks](robbed-machines.md), and [cells send pieces of chunks](chunk-pieces.md).
On one quiet machine with the default segments, a116c0fd passed `peak-machines.toml` at 0.01 three times of three, and `peak-slow.toml` and `peak-faults.toml` once each. One run at 500 ms failed, as votes took 1.55 s.
No rehearsal reproduces the collapse, so this needs the 64 machines:

11. Do the seated viewers of `peak-machines.toml` at 0.24 and 500 ms now stay live beside robbed machines, and what fails next?

**It no longer collapses, but it still failed.** The build was f54846d6, and the run cost 39 core-hours with the start. Other tenants took 1.3 cores of the mean machine, as much as before, and 4.9 of the worst.

| p99 | Tap | Join | Vote | Final | `gapless`, `switch` broken | Runs ended | Stalled | Viewers a core |
|---|---|---|---|---|---|---|---|---|
| Before | Refused | 81 s | 71 s | Never | 1,567,097 and 33,825 | 685,701 | 48% | 9,200 |
| Now | 1.17 s, and 1.5% refused if a fault hit them | 1.06 s | 4.1 s | 30.5 s | 212,614 and 886 | 0 | 2.2% | 10,600 |

All 1.92 million viewers kept their pictures until the last close, and the 8.5 million votes were exact. The generator was 37 ms late, within its limit. `bitrate` broke 19 times, all while cores were stolen.
The mean machine had 4.5 cores busy and 20,400 packets a second both ways, where it had 5.8 and 53,000. The changes came together, and the machines differ from run to run, so no single change's gain is known.

What fails now, the worst first:

- **Doors hold closes.** 1,392 of 11,438 closes were over a second late, and one by 55 s. For 610 of those that were over 3 s late, the last cause in the log is an edge that turned clients away.
  Each such moment begins the 4.5 s of quiet again, and a wide battle nearly always has an edge on a robbed machine. 541 closes were later than their spells allow.
- **The last close fills a stage member's loop,** which answers question 8. From 60 to 68 s the busiest used 0.8 to 1.0 of a core, and members missed up to 1,080 periods a second. The machine that missed the most had four cores idle.
  Over four fifths of the broken `gapless` came from 61 s on.
- **Votes are slow.** The slowest 1% took 1.0 s even in calm seconds, and up to 4.2 s in the finale. That was not traced.
- Edges still handed on 850,000 viewers, and one machine had three quarters of the broken `switch`.

## With doors, windows and priorities mended

Since then, [a close waits for shut doors only where most are shut](shut-doors.md), a held close walks its roster less, cells' members really go first on their machines,
a vote window outlasts its edge's stalls, and a robbed machine sheds before its edges are late. Each was shown on one machine, where no stolen cores and no tunnel can be had at this size. So 64 machines are asked:

12. Which of the quarter's failures are left, and does the top battle answer its votes in time again?

**The top battle is close to passing, and the peak did worse.** The build was cff9a3df, and the two runs cost 50 core-hours with the start. Other tenants took 1.1 cores of the mean machine.

| At 500 ms, p99 | Tap, and if a fault hit it | Join | Vote | Final | `gapless`, `switch`, `bitrate` broken | Runs ended | Stalled | Viewers a core |
|---|---|---|---|---|---|---|---|---|
| `peak-machines.toml` at 0.24 | Over 1% refused in both | 8.5 s | 8.7 s | 25.8 s | 102,330, 318 and 124 | 45,837 | 2.0% | 10,300 |
| `top-battle-machines.toml` | 0.81 and 0.81 s | 0.58 s | 0.88 s | 7.0 s | 1, 1 and 0 | 0 | 0.02% | 12,600 |

The top battle's 30.4 million votes were exact. Its final waited for the lost edge, and showed within 1.83 s of the close as it came. Both violations were on machines whose cores were being stolen,
and one robbed machine had not seated all its viewers by time 0.

In the peak, the generator was 55 ms late. Ten bars were stale, two checks found an unheard voter in one battle without a fault, and one final never showed. Those three could not be traced from the records.

- **The machines were very uneven.** Eight robbed ones had handed on nearly all their viewers. Their neighbours took up to 60,000 and had 6 cores busy while calm, and six healthy ones had 6,000 to 13,000. The finale adds a core to each.
  About 20 neighbouring machines were then full together, shut their doors, handed viewers to each other and ended runs. Nearly all the late closes were theirs.
- **Three machines shed 20,000 viewers a second** after a short theft, which made two thirds of the broken `gapless`.
- **A robbed member won the top battle's shard** after the first fault. Its commits took up to 1.5 s, and the edges' vote windows took that for a queue.
- Only one stage member missed periods at the last close.

Heavy machines now pass viewers to lighter neighbours, a full one sheds slowly, a short member stands last in elections, and windows leave out the stage's time. The simulator shows each, but not their sum on robbed machines:

13. Does the quarter now stay even through its finale?

**It is the best quarter of this release, and it still failed.** The build was cd3b543e, and the run cost 38 core-hours with the start. Other tenants took 0.9 cores of the mean machine, and 4.4 of the worst.

| p99 | Tap, and if a fault hit it | Join | Vote | Final | `gapless`, `switch`, `bitrate` broken | Runs ended | Stalled | Viewers a core |
|---|---|---|---|---|---|---|---|---|
| Measured | 1.26 s, and over 1% refused at one fault | 1.499 s | 1.30 s | 3.3 s | 32,465, 1 and 14 | 1,826 | 0.6% | 10,000 |
| The limit | 1 s and 2 s | 1.5 s | 1.5 s | 3 s | 0 | 0 | 1.5% | |

The 8.4 million votes were exact, no bar was stale, and the generator kept its schedule. Two closes were later than their spells allow, by 3.6 s at most, where 207 and 541 had been.
The one that we read had changed its leader, and then found no well edge near its home.

Four fifths of the broken `gapless` were on a machine whose cores were being stolen just then. The worst case shows how that goes. A machine had 45,000 viewers and 5 busy cores, and lost 2 more to other tenants within two seconds.
It handed on 5,000 viewers a second, but its edges were a second behind after four seconds, and sent 20,000 bridges in the next three. Moving a viewer costs as much as serving it for seconds, so a faster move does not help.
Only more idle cores would, and the finale leaves 1.8 on the mean machine.

## The whole peak with 0.11.0

No quarter has passed, so the whole peak is not expected to. It is played to see where its time goes, and what only its size breaks, while there is still time to mend that:

14. Do 248 machines seat 8 million viewers and give a verdict in time, and what fails there that does not fail on 64?

**It gave a verdict for the first time, and failed on six lines.** The build was ba0ec1b7, on the 248 fastest of 256 machines. It cost 238 core-hours, of which the start took 121. Other tenants took 0.55 cores of the mean machine, half as much as in the quarters.
All 8 million viewers were seated by time 0, with 0.7 s to spare, and the verdict came 3 s after the last part had finished.

| p99 | Tap, and if a fault hit it | Join | Vote | Final | `gapless`, `switch`, `bitrate` broken | Runs ended | Stalled | Viewers a core |
|---|---|---|---|---|---|---|---|---|
| Measured | 0.81 and 1.21 s | 0.73 s | 0.97 s | **3.56 s** | **149,784, 315 and 4** | 0 | 0.2% | 12,500 |
| The limit | 1 s and 2 s | 1.5 s | 1.5 s | 3 s | 0 | 0 | 1.5% | |

The 35.4 million votes were exact, no bar was stale, and the generator kept its schedule. The other two failures were **24 closes that were later than their spells allow,** by up to 21 s, and **a viewer who had no picture for 59 s.**
From the close as it came, 99% of the finals showed within 1.1 s. We saw no failure that only this size has. Two robbed machines explain most of it:

- **A robbed leader kept its shard for too long.** One machine had lost 4 cores from the setup on. As viewers were seated, its stage member missed periods for three seconds before it gave up its shard.
  About 100,000 of the bridges came in those seconds, nearly all in the eighth battle, which was probably one of its own. A member that has been robbed for that long should not lead while another can.
- **One machine lost 4 to 6 cores from 22 s to 48 s,** with 41,000 viewers and a shard. It had 21,000 of the bridges and 260 of the 315 broken `switch`, and 86 of the 91 closes that the logs call over 3 s late were its cell's.
  That shard changed its leader several times. The robbed member led it again from 36 s and missed more periods, which stopped its battles' clocks for 3.5 s in all.
- **A few dozen viewers of that time came back 58 s later,** with their open votes, and one close waited 21 s for them. They were on no edge meanwhile. We guess that the rig's road from that machine was in TCP's back-off, but the records do not show it.
- Which closes made the final's p99 was not traced. The report does not give it by battle.

Since that build, [a hand-on beside any shut door holds a close again](shut-doors.md#viewers-who-are-handed-on), because timely votes were lost without that. And [a member on a robbed machine leads nothing](robbed-machines.md#members-on-robbed-machines). No run on many machines has had either.

6b2d2960 has both. On one quiet machine with the default segments, it passed `peak-machines.toml` and `peak-slow.toml` at 0.01 twice each. `peak-faults.toml` at 0.002 passed once, and failed once by its final alone, which took 3.9 s.

## Before the release

Since the whole peak, a robbed member leads nothing, [a shut door holds a close only for voters who are on their way](shut-doors.md), and the rig dials a silent road anew. None of that has met stolen cores on real machines, and no run of this release has had 250 ms segments there:

15. Are the quarter's closes now on time, and what breaks `gapless`? Does 0.15 pass at 250 ms?

**The quarter kept every promise, and failed by its final alone.** The table has these runs and the later ones, on the 64 fastest of 68 machines, the 16 of 18, or the 248 of 256. Waits are p99, and every run's votes were exact.

| Question | Build | Run | Stolen from the mean machine | Tap, and if a fault hit it | Join | Vote | Final | `gapless`, `switch`, `bitrate` broken | Viewers a core | Also failed |
|---|---|---|---|---|---|---|---|---|---|---|
| 15 | 8c331768 | 0.24 at 500 ms | 0.34 | 0.80, 0.85 | 0.63 | 0.67 | **5.70** | 0, 0, 0 | 12,400 | |
| 15 | 8c331768 | 0.15 at 250 ms | 0.30 | 0.59, 0.88 | 1.29 | 0.38 | **13.24** | **35,242, 240,** 0 | 7,500 | 12 stale bars, 2 late closes, a viewer away for 36 s |
| 16 | 8c331768 | 0.0007, TLS, full bitrates | 0.39 | 0.80, 1.12 | 1.48 | 0.39 | 2.54 | 0, 0, 0 | 950 | Nothing: **it passed** |
| 17 | 0dc4b1f8 | 0.24 at 500 ms | 0.95 | 0.81, 1.07 | 0.71 | 0.62 | 1.89 | **89,** 0, 0 | 11,600 | A viewer away for 2.04 s |
| 17 | 0dc4b1f8 | 0.15 at 250 ms | 1.02 | 0.74, 1.01 | 0.52 | 0.52 | 1.34 | **1,883,** 0, 0 | 6,900 | A viewer away for 2.6 s |
| 18 | 0dc4b1f8 | The whole peak at 500 ms | 0.51 | 0.80, 1.07 | 0.64 | 0.46 | 1.45 | **26,194, 21, 1** | 12,200 | 6 late closes, a viewer away for 8.7 s |

The second largest battle closed 5 s late, because one robbed machine handed 490 viewers a second on beside its own shut doors. Some machine does that in nearly every second, so the rule would have held every wide battle.
At 250 ms one machine lost 5 to 6 cores for 47 s. Its parts went on playing 4,650 viewers who had moved to other machines' edges, which was the rig's fault and made nearly all violations after 18 s. The two runs cost 47 core-hours.

16. Does `peak-machines.toml` pass on 16 machines with TLS and full bitrates, with every viewer across the network and links half full? Only real links can tell.

**Yes,** with `--tls --across --set edge_mbit_per_s=150`, no players and 5,600 viewers. The mean link carried 1.0 Gbit/s, and the busiest 1.8 in one second. Joins passed by only 17 ms. It was played once, for 5.5 core-hours.

17. Does the quarter pass, now that a close awaits only the very voters who were sent on? And does 0.15 at 250 ms, now that the rig takes viewers off a robbed machine?

**Neither passed, but both kept every limit on a p99,** though 27 and 33 machines were at times short of CPU. With as much theft, the quarter had broken `gapless` 32,465 times before.
Of its 89 bridges, 84 went to viewers who had just left a robbed machine, whose edges stood still for up to 0.7 s. The rig's own journey between machines took over a second 141 times, which may be all of the cause. The records could not join the two.
At 250 ms, 1,852 of the bridges came from one robbed machine in one second. The two runs cost 47 core-hours.

18. The quarter now fails only by a few viewers who move off robbed machines. Does the whole peak too?

**It kept every limit on a p99, and failed in six seconds on one machine.** All 8 million viewers were seated, no run was ended, and the 35.5 million votes were exact. The run cost 210 core-hours.
Over 99% of the 26,194 bridges came from 8 to 13 s, on that machine or to viewers who left it. The four late closes that the report names were in its stage cell.

Stolen cores do not explain it, since the machine lost only 0.4 to 0.7. Its edges stalled for 0.4 s at 7.3 s, and we do not know why. Their viewers then raced to edges all over the fleet, and its dials rose from 200 a second to 3,590.
The rig plays those phones on the same machine, and opens a road to each winner's part. The parts went from 1.0 core to about 2.5, the machine was full for five seconds, and its pictures fell to a tenth.
Other machines handed on 5,000 viewers a second to their neighbours with 300 dials, and lost next to nothing. So the rig probably made a short stall into a long one, but no run shows that.

Since then a close awaits the movers of an edge that has stopped, an edge keeps a floor on a short link, a client drops a picture that has fallen behind, and the rig opens no road for a race's winner:

19. What do the quarter, the top battle and the whole peak show on the release's code?

**None passed, and the whole peak collapsed.** The build was 93eb64f1. The three runs on 64 machines cost 58 core-hours, and their votes were exact.

| Run | Stolen from the mean machine | Tap, and if a fault hit it | Join | Vote | Final | `gapless`, `switch`, `bitrate` broken | Viewers a core | Also failed |
|---|---|---|---|---|---|---|---|---|
| 0.24 at 500 ms | 0.99 | 0.82, 1.07 | 0.71 | 0.91 | **3.33** | **9,778,** 0, 0 | 11,000 | 7 late closes, a viewer away for 4.8 s |
| The top battle | 0.83 | 0.81, 0.80 | 0.59 | 0.61 | **11.01** | 0, 0, 0 | 13,200 | |
| 0.15 at 250 ms | 0.87 | 0.59, 1.15 | 0.75 | 0.41 | 2.02 | 0, 0, 0 | 6,900 | A viewer away for 2.18 s |

In the quarter, 7,086 of the bridges were on one machine that had lost 4.6 cores. The top battle's final took 7 s before. Its close now awaited the lost edge's voters at shut doors, and then 4.5 s of quiet after that edge handed votes back.

## The collapse

The whole peak ran into its time limit, and cost 312 core-hours. The rig had logged each silent road, which made the records of 204 machines too large to fetch, the first one's among them. That line is now a debug line.
These are the means of the other 44, by seconds from their start. The play began at about 95 s.

| | 56 s | 77 s | 98 s | 119 s | 140 s | 168 s |
|---|---|---|---|---|---|---|
| Stolen cores | 1.0 | 0.9 | 1.3 | 1.0 | 1.0 | 0.8 |
| Pictures a second | 53,300 | 54,600 | 53,600 | 30,800 | 2,800 | 26 |
| Its edges' links | 394 | 456 | 676 | 1,351 | 1,748 | 2,150 |
| Packets sent a second | 6,400 | 8,500 | 15,900 | 26,300 | 32,500 | 35,300 |

It began before any tap or fault. By 77 s nearly half of those machines had an edge that took its network for jammed, though most had lost no core and TCP resent only 18 packets a second. Links were then called silent, more were opened, and packets grew fivefold.
An edge sees a standing queue once a fixed number of machines are behind, however many it talks to. So our guess is that a large fleet's few sick machines pass for a jam, which breaks the design's rule that trouble stays where it is.
A slow network between the hosts would look the same, and the rig's new dials for silent roads added to the packets. The code that finds jams was that of question 18's run, whose logs have 24 such lines where these 44 machines have 1,883.
Nothing was changed, since no local run shows it. The next thing to try is a simulated fleet with a tenth of its machines robbed, and a share of an edge's peers in place of that number.

20. Does the same build collapse on other machines too?

**Not within its minute of play, but it gave no verdict either.** The mean machine lost 0.8 to 1.8 cores, and 16 to 58 machines at a time lost over 3. All 8 million viewers were seated, and got about 98% of their pictures through the finale.
Machines with a jammed edge rose from 1 to 59 during the play, and links from 383 to 550, so it may have been on the same way. Over 800,000 viewers were still waiting for a final 28 s after the last closes were due.
The setup took 113 s, and our limit of 215 s, chosen to fit the budget, ended the run there. It cost 274 core-hours.
