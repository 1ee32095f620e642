# Where the time goes

## The whole peak on 248 machines

ba0ec1b7 played `peak-machines.toml` unscaled at 500 ms, with 8 million viewers on 248 machines of 8 cores. Media was thin, mixing cost 0.2 ms, TLS was off, and 99.8% of the segments stayed on loopback. It [failed](whole-peak.md#the-whole-peak-with-0110).
The shares are the kernel's count for all cores, up to the 90% mark. *Sending* is the kernel's own time, and *waiting* is idle time, in which a machine waits for its next segment or for the others.

| Phase | Half | 90% | Last | The limit | Computing | Sending | On disk | Waiting | Stolen | The last machine |
|---|---|---|---|---|---|---|---|---|---|---|
| Meet, and start the nodes | 4.5 s | 4.5 s | 4.5 s | Not counted | 3% | 4% | 0 | 92% | 1% | All at once |
| Seat the viewers of called battles | 15.6 s | 17.6 s | 26.0 s | 1 s | 42% | 13% | 1% | 40% | 4% | Had 3 to 4.7 cores stolen |
| Seat those of timed battles | 5.9 s | 8.6 s | 18.4 s | 1 s | 21% | 32% | 2% | 39% | 6% | Had 4 to 4.9 stolen |
| Play | 60.0 s | 60.0 s | 60.1 s | 60 s | 20% | 33% | 2% | 38% | 7% | All at once |
| Get the finals | 2.6 s | 4.6 s | 22.1 s | 0.8 s | 7% | 16% | 2% | 69% | 6% | Waited for one late close, after it had been robbed |
| Save the records, merge, trade and judge | 4.8 s | 5.6 s | 7.3 s | Not counted | | | | | | |
| All | | | 139 s | 63 s | | | | | | |

A live run lasts as long as its battles, so what the hardware bounds is the cores. [The floor](#the-limit-is-in-cores) is a bare send for each segment, the configured mixing and the votes.

| Cores while playing | Edges | Mixers | Stage | Relays | Tally | All nodes | The floor | The generator |
|---|---|---|---|---|---|---|---|---|
| | 437 | 117 | 53 | 22 | 12 | **641** | 388 | 216 |

| One request | Typical | Slowest 1% | The least that can be |
|---|---|---|---|
| Tap to display | 0.55 s | 0.80 s | 0.55 and 0.8 s |
| The same, if a fault hit it | 0.54 s | 1.21 s | |
| Join | 0.23 s | 0.70 s | |
| A vote's answer | 0.16 s | 0.97 s | A sync on three disks |
| Close to final | 0.84 s | 3.56 s | |

The nodes use 1.65 times their floor, and over a third of the cores are idle. Every long tail belongs to a machine that lost half its cores. So the next gain is in moving a robbed machine's shards and viewers sooner, and not in CPU.

## A small run

This is `peak-machines.toml` at 0.0015: 12,000 viewers, 68 battles and 500 ms segments, with thin media, mixing at 0.2 ms and no TLS.
Seven machines and a player were network namespaces on the same four cores, and nine in ten segments stayed on loopback. Compilers ran on those cores too, and took about 0.35 of one. The run passed.
It is the largest that did: 0.002 collapsed in the finale with the cores full, and 0.0025 did too. The build was shortly after 8b7b53d6.

```sh
bench/run machines --machines 7 --players 1 --edges 2 scenarios/peak-machines.toml --scale 0.0015 --segment-ms 500
```

Every run's summary now has [this table](../tools/load/README.md#where-the-time-goes). With eight machines, the 90% mark is the last one, so there is no tail to see. The shares are the kernel's count for the four cores.

| Phase | Half | 90% and last | The limit | Computing | Sending | On disk | Waiting | Stolen | The last machine |
|---|---|---|---|---|---|---|---|---|---|
| Meet, and start the nodes | 1.2 s | 1.2 s | Not counted | 67% | 32% | 0 | 1% | 0 | All at once |
| Seat the viewers of called battles | 2.0 s | 2.2 s | 1 s | 55% | 36% | 1% | 9% | 1% | One with parts. Two had none |
| Seat those of timed battles | 2.1 s | 2.4 s | 1 s | 51% | 40% | 1% | 7% | 1% | The same |
| Wait for time 0 | 4.0 s | 4.0 s | 0 | 40% | 34% | 1% | 21% | 4% | All at once |
| Play | 60.0 s | 60.0 s | 60 s | 39% | 36% | 2% | 22% | 1% | All at once |
| Get the finals | 1.0 s | 1.3 s | 0.8 s | 45% | 42% | 1% | 12% | 0 | The player, whose viewers cross the network |
| Dismiss the viewers, and save the records | 0.8 s | 0.8 s | Not counted | 43% | 49% | 0 | 8% | 0 | All at once, by the first machine's look every 0.25 s |
| Merge, trade and judge | 0.09 s | 0.13 s | Not counted | 63% | 37% | 0 | 0 | 0 | None stood out |
| All | | 72 s | 63 s | | | | | | |

A seating needs one segment's time for the hosts' first chunks and one for the viewers' first picture. A final needs up to a segment and the player's 0.3 s. The wait for time 0 is the rig's margin for a slow seating.

## The limit is in cores

A live run lasts as long as its battles, so what the hardware bounds is the cores for those 60 s.

| | Measured | The floor | |
|---|---|---|---|
| Edges | 0.91 | 0.34 | 24,000 bare sends a second, at 14 µs |
| All nodes | 2.13 | 0.58 | Those sends, the configured mixing and the votes: 20,600 viewers a core |
| The generator | 0.42 | 0.15 | Bare readers |

The floors are from an earlier profile of 32,000 viewers on one machine, scaled by the viewers. There the nodes used 1.8 times their floor. Here it is 3.7 times, since 36 nodes serve so few:
the two cells alone take 0.69 cores, where a machine of a large fleet gives them about 0.3 for 30,000 viewers.

## Single requests

| | Typical | Slowest 1% | The least that can be |
|---|---|---|---|
| Tap to display | 0.57 s | 0.80 s | 0.55 and 0.8 s: the wait for the next segment, and the player's 0.3 s |
| The same, if a fault hit it | 0.56 s | 1.06 s | |
| Join | 0.51 s | 0.55 s | |
| A vote's answer | 0.06 s | 0.59 s | A sync on three disks |
| Close to final | 0.87 s | 1.99 s | |

The slow votes are those of the two seconds in which the faults came, at 32 and 39 s: up to 0.94 s, probably while a lane found its new leader.

## A hundredth of the peak on one machine

029d9e4b played `duelcast load scenarios/peak-machines.toml --local --scale 0.01` once on 32 idle cores, with 80,000 viewers, 250 ms segments and its faults, and passed. One machine has no tail.

| Phase | Took | The limit | Computing | Sending | On disk | Waiting | Stolen |
|---|---|---|---|---|---|---|---|
| Seat the viewers of called battles | 2.1 s | 0.5 s | 17% | 21% | 1% | 60% | 1% |
| Seat those of timed battles | 2.1 s | 0.5 s | 23% | 30% | 1% | 45% | 1% |
| Play | 60.0 s | 60 s | 21% | 27% | 1% | 48% | 2% |
| Get the finals | 1.4 s | 0.55 s | 13% | 26% | 1% | 58% | 2% |
| Save the records, merge and judge | 1.2 s | Not counted | 3% | 2% | 0 | 96% | 0 |

Taps took 0.41 s as a rule and 0.55 s for the slowest 1%, or 1.23 s at the worse of the two faults. The nodes used 12.2 cores: edges 7.9, mixers 2.4, the stage 0.8, and the tally and relays 0.5 each.
Half the cores were idle, yet single edges were over 93% busy just after the second fault.

## The top battle on 64 machines

0a6da387 played `top-battle-machines.toml` unscaled at 500 ms, with 1.1 million viewers on 64 machines of 8 cores. It [failed](whole-peak.md#a-quarter-of-the-peak-with-the-numbered-roster).

| Phase | Half | 90% | Last | The limit | Computing | Sending | Waiting | Stolen | The last machine |
|---|---|---|---|---|---|---|---|---|---|
| Seat the viewers of called battles | 3.6 s | 5.0 s | 8.1 s | 1 s | 40% | 4% | 50% | 6% | The same one in both |
| Seat those of timed battles | 4.3 s | 4.9 s | 10.6 s | 1 s | 15% | 22% | 49% | 14% | |
| Play | 45.0 s | 45.0 s | 45.0 s | 45 s | 11% | 25% | 50% | 14% | All at once |
| Get the finals | 1.5 s | 1.7 s | 1.7 s | 0.8 s | 6% | 17% | 67% | 10% | |
| Save the records, merge, trade and judge | 0.8 s | 1.3 s | 2.2 s | Not counted | | | | | |

Disks took at most 0.5%. A tap took 0.56 s as a rule and 0.83 s for the slowest 1%, which is the least that can be. The slowest 1% of votes took 12.5 s while half the cores were idle.
Three of the four machines with the slowest votes lost 3.7 to 4.1 cores to other tenants.

## A quarter of the peak on 64 machines

f54846d6 played `peak-machines.toml` at 0.24 and 500 ms, with 1.92 million viewers. It [failed](whole-peak.md#the-quarter-again).

| Phase | Half | 90% | Last | The limit | Computing | Sending | On disk | Waiting | Stolen |
|---|---|---|---|---|---|---|---|---|---|
| Seat the viewers of called battles | 7.7 s | 9.2 s | 21.2 s | 1 s | 24% | 19% | 2% | 37% | 18% |
| Seat those of timed battles | 5.7 s | 12.6 s | 22.1 s | 1 s | 19% | 32% | 2% | 32% | 16% |
| Play | 59.9 s | 60.0 s | 60.0 s | 60 s | 21% | 35% | 2% | 26% | 16% |
| Get the finals | 15.0 s | 15.3 s | 15.3 s | 0.8 s | 11% | 22% | 2% | 50% | 16% |
| Save the records, merge, trade and judge | 1.8 s | 2.0 s | 3.1 s | Not counted | | | | | |

The nodes used 181 cores, where the floor of 20,600 viewers a core is 93. Edges had 120 of them, mixers 37 and the stage 14. A tap took 0.54 s as a rule and 0.98 s for the slowest 1%, and a vote 4.1 s for the slowest 1%.
The finals have no tail, and half the cores were idle: all machines waited for the same late closes. So the next gain there is in what a close waits for, and not in CPU.

## What it says

In the small runs, the machines were busy, and did not wait for each other or for disks. Half of the busy time is the kernel's, which is nearly all sockets. So the way on is fewer and cheaper sends for each viewer.
