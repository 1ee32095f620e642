# A machine whose cores are stolen

## The problem

At [a quarter of the peak](whole-peak.md#the-third-runs), one VM lost 4 to 5 of its 8 cores to other tenants. Its mixers kept 4,000 to 5,500 renditions for 20 s on a fifth of their usual CPU.
**We took them to be short of CPU, and they were not.** Their longest turn was 40 ms while the trouble began. They had nothing to mix: their links fell from 124 Mbit/s to 15 in three seconds, and later to 0.3.
The VM's link is a process on the same cores. It dropped 5,700 packets in one second, and TCP resent about 4,000 in each.

The 2,650 bridges of a shorter spell were probably not the mixers' either. That machine's own 7,000 viewers got about 120. The rest came from the edges of six other machines, which fits the viewers that it had handed on,
and that the generator still played from behind its link.

`tests/sim/slow_machine_test.cpp` gives ten machines 34 battles, 24 of them at home on one, with cuts of about as many bytes as at the peak. That machine's nodes and its link each stall for 55% of the time.
The runs below are 24: stalls of up to 100, 200 or 400 ms, a link with 2 to 20 times its usual traffic while it runs, both segment lengths and three seeds. Every change reshuffles a run, so only large differences mean much.

## What the traces showed

| Cause | Cure |
|---|---|
| A stall looked like a queue, so the cuts' window fell to 256 KB for each round trip. A mixer at the peak needs 7 MB a second | The longest silence is taken out of an answer's delay. Behind a queue, answers keep coming |
| With few segments arriving, the budget for standbys earned nothing. A stream waited for a cut of 1.2 s although its sibling had just found it elsewhere | A *rescue* needs no budget. It asks only a node with CPU to spare, so a fleet that is all slow gets no more work |
| An upstream that is behind sends only its newest segment. That passed for progress, nothing watched the fetch of the skipped one, and readers fetched a gap one by one | The oldest fetch that can be shown is raced, and a gap is fetched at once |
| The slow member kept leading: its loop was 75% busy, and its own stalls restarted its successors' probation | It hands over when even the nearest member is 80 ms away |
| The bitrate cap lets a viewer catch up by 5%, so an edge's stalls add up. Viewers got bridges for segments that had been there for a second | An edge that stalls hands on each viewer who is 750 ms behind |
| An offer to move went only with the newest index, which a late picture never is at 250 ms | It goes with any pushed picture. `SlowThreads.*` passes at both lengths now |

| Each row adds to those above | Bridges at the slow machine's edges | At the others | Mean of the longest waits, s |
|---|---|---|---|
| Before | 1,866 | 492 | 1.68 |
| The windows | 1,729 | 137 | 1.58 |
| Rescues, raced fetches and no probation | 1,003 | 475 | 1.48 |
| A far member hands over. The load gained one wide battle here | 2,580 | 251 | 1.58 |
| **Stalls count as a shortage, edges hand on who is behind, and gaps are fetched at once** | 0 | 106 | 1.26 |

So the middle rows mended what their traces showed, but the totals moved only with the last. Four of the 24 runs still have bridges.
In the one that we traced, stalls of 400 ms had put viewers too far behind within 2 s, and they got their bridges at the next edge.

## A link that loses capacity

At full bitrates, a VM's link slowed down while all its loops were idle, so nothing was handed on. In the simulator, 200 viewers of 1 Mbit/s sit behind a link that is cut to 0.9, 0.7 or 0.5 of its traffic.
Twelve such runs had 7,804 bridges, and 131 once an edge shed for as long as its ways to two thirds of its neighbours were slow. In the run that we looked at, it shed four fifths of its viewers, far more than it had to.
We did not use the sign of [a jam](jams.md): TCP smooths its round trips over eight packets, and these links carry a few each second.

A model-made review then played lags of 45 to 150 ms each way between all nodes. On real processes, three of four healthy edges handed on 327 of 600 viewers, and in the simulator edges shed in 8 of 15 cases.
The other edge's word that its ways were quick could be a second old, or rest on a round trip just under the limit. It now times its way to a third machine first, and says nothing for 3 s after several ways were slow. None of the 15 sheds.

## What went wrong

- **Shunning a slow node for 30 s.** After a hiccup some subscribers stayed away and others did not, so renditions were mixed twice, and `Hiccups.Heal` failed. It is 4 s now, and four times longer with each repeat.
- **Rescuing from a mixer that is prompt and at work.** When the stage's link is the cause, every mixer waits for the same chunks. Streams scattered, and each further mixer drew the chunks over that link again. It also moved streams between mixers that were merely uneven.
- **Counting late timers as stalls.** A mixer's own burst then made it hand on everything. Only time off the core counts now.
- **A lag that all share** made leaders hand over, since the others' word that they were far too was late itself. So did the uneven backlog after a blackout, and the second handover that followed cost 300 ms. A member now waits a round trip, and 5 s after an outage.
- **Leading again after 30 s.** On 64 machines, shards went back to members that were still slow and were handed on again. A member now rests for as long as it is denied its core for a tenth of the time. That share is a guess, and only the simulator has tried it.
