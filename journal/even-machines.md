# Even machines

## The problem

In two runs on 64 machines, healthy ones had up to 48,700 viewers around a mean of 30,000. A viewer costs a machine about 0.1 ms a second with its generator,
so the fullest needs over a core more than the mean, and fails first.

It is chance, and no bug. A battle takes another edge for each 281 viewers, machine after machine, so with six edges it lies on each of its machines with 1,690.
Two thirds of the viewers are in such battles, and a machine has about ten of them, give or take three. Wide battles cover long arcs of the circle, so neighbours are full together.
Homes of small battles add little, and the cells' members are one to a machine.

## The options

A small model drew 40,000 battles with 8 million viewers onto 254 machines. Segments are those that one machine sends to others, without the relays that only pass them on.
Each row is the mean of four to ten draws. The last column takes 1.8 cores as fixed, 2.9 for the mean machine's viewers, and 1.0 for its part of the top battle's finale.

| Rule | Fullest over the mean | Segments, Mbit/s | Fullest in the finale, cores |
|---|---|---|---|
| 0.10.0's, with six edges | 1.47 | 22 | 7.1 |
| The same with four edges | 1.36 | 28 | |
| Two edges on each machine | 1.23 | 43 | |
| One edge on each machine | 1.15 | 63 | |
| Fewer viewers on a machine for battles with fewer hosts | 1.38 | 29 | |
| By load: 25% over the mean gives way every time | 1.14 | 22 | 5.9 |
| By load: 10% over | 1.07 | 22 | 6.0 |
| The same, but never for battles that are on every machine | 1.11 | 22 | 6.0 |
| The same, with loads five times as old | 1.15 | 22 | 6.1 |
| **By load, and twice the viewers on each edge** | **1.11** | **14** | **6.1** |
| Three times, with loads twice as old | 1.20 | 10 | 6.6 |

Every rule that knows no loads only trades evenness for bytes. With the loads, the battles that are on several machines anyway fill the gaps, and one newcomer in nine is sent elsewhere.
We had feared that the top battle's finale would then crush the light machines. Leaving such battles out gained nothing.

Some of that evenness is then spent on fewer renditions: a battle now takes another edge for each 562 viewers. Its machines and its edges each fetch over a third fewer. Beyond that, wide battles reach too few machines to fill the gaps.

Not built:

- **Neighbours' loads only.** They are known already. But the edge that a client asks is seldom next to the one that it names, and most of the unevenness is wider than seven machines.
- **Turning viewers away at a lower load.** It needs no knowledge, but costs each a handshake, and a close then waits for the edge.
- **One size of a battle for each machine.** A machine would fetch a sixth of the renditions, and so could take smaller parts. But most real viewers leave their size to the edge.
- **Loads in each battle's news.** The stage would have to carry them.

## What was built

One edge in seven machines hears its neighbours' posts, and these heads trade their lists along a tree. A head has up to seven further peers, in a fleet of any size, and no other edge has any.
A list has 4 bytes for each machine, and goes twice a second while somebody needs it. An idle fleet sends none.

In the simulator, 64 machines of six edges seated the peak's audiences in 20 s, and each viewer asked any edge (`EvenMachines.*`). The mean is 30,000.

| | Fullest | Lightest | A machine of half the speed, among 32 |
|---|---|---|---|
| Without | 43,500 | 21,400 | 39,400 |
| 10% over | 31,900 | 27,400 | Under 21,000 |
| 5% over | 31,200 | 28,800 | Under 21,000 |
| Twice the viewers on each edge, without | 46,400 | 14,100 | 40,700 |
| **The same, by load** | **34,100 or 34,500** | **18,300 or 19,600** | **About 26,000** |

The last row's two figures are for 10% and 5%. The steeper rule would swing more if loads lag, as they do in a rush.

**A fleet run does not show this rule at work.** Its viewers live in their edge's part and ignore directions to other machines, since following them would open connections between all parts.
So the generator plans their seats with the same `Balance`, in twenty waves with loads that are two waves old. That is less even than the edges are in the simulator, and knows nothing of slow machines.
