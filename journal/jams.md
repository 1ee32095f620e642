# When a finale jams an edge

## The problem

Every failed run on hundreds of machines had full edge machines in the finale, and the same signs: late bars, two segments 0.17 s apart,
and edges that fell silent while their viewers reconnected in tens of thousands. Each try at that size takes hundreds of machines, so we
needed the failure on one machine.

| Stand-in for a small machine | Outcome |
|---|---|
| One core, shared with a tunnel in user space (`socat`) | All three signs, at once. But the host's speed changed twofold within minutes, so no two runs compared |
| A token bucket with a queue (`tbf`) | An edge took 55 µs a segment and the generator fell behind, probably through the bucket's timers |
| A packet budget in nftables | All three signs, and repeatable. Chosen, as `bench/run machines`. It drops packets and never delays them |

The overload outlasted its cause. With the tunnel, the fleet had not recovered 20 s after the last vote.

## What kept it going

| Cause | How we knew | Change |
|---|---|---|
| The edge asked each stuck socket for its state every 20 ms | A profile of the full core, whose top four lines were that call | Three times a segment, once it is late |
| A lone vote takes four packets | Packet counts: 13 a viewer and second in the finale, and 4 before it | Votes and answers travel with segments |
| Viewers left after a segment was lost twice, and each move cost a handshake | An edge of 2,200 viewers accepted 700 to 1,000 connections a second | Busy makes them wait 1.4 s |
| A dead edge's viewers lost a SYN at its jammed neighbours, and then waited 0.4, 0.8 and 1.2 s | A trace of the viewers who fell furthest behind. It broke `bar_fresh` in two of three runs with faults | Four quick attempts |

## Options

Six edges with 2,200 viewers each, whose finale needs about 29,500 packets a second. One run each, unless two are given.

| Option | Budget | Result |
|---|---|---|
| Nothing | 26,000 | Collapsed: 44,112 lost connections |
| Hold answers, more as more segments are late, over the last 1,024 | 26,000 | Collapsed: 30,747 |
| Hold them all at once, judged over the last 256 | 26,000 | 501 and 1,123 lost, and no promise broken. Two forms that faded out collapsed |
| The same over the last 128, fading out | 26,000, 25,000 | 425 lost. Collapsed |
| That, and 1.4 s of patience | 25,000, 23,000 | 13 lost. Collapsed |
| That, and pooled votes | 25,000, 22,000 | 560 lost. Broke `bar_fresh`, but recovered within the finale |

Holding answers needs no change in clients and answers a vote sooner, so it is kept in `dd39d33` as the loser. On 16 edges it kept the
promises at 27,000, with answers in 0.69 s and tap to display at 1.11 s, against 0.99 s and 0.84 s with Busy. At 24,000 it lost 120,192
connections, and Busy about 18,000. We chose Busy, since the picture matters more than half a second on a vote's answer.

Holding answers in every finale would need no detection, and was not built: it would miss the bar's 0.25 s on a healthy fleet.
Counting every resend as a sign of a jam kept the promises at 24,000, in one run. We gave that up, because by arithmetic a third of
real video's segments have a resend at 1% loss.

At scale 0.015 of the peak on loopback, three runs each in turn, `69112ca` carried 11,344 to 12,832 viewers a core and `1096067` 10,533 to
12,888. All passed, and the host was busy in the slowest.

## Timing a segment's way

The edge took a segment for late after a resend, or if bytes left over 150 ms after its last write. A vote's answer was a later write, and
hid a segment that congestion control had held back. That explains the breaks of `bitrate` as far as reading can, and they went away with
it. The edge now reads how long the socket has had bytes outstanding.

| What counts as a viewer's usual delay | Breaks of `bitrate` in jams | Healthy narrow links |
|---|---|---|
| Nothing: the old rule | 1 to 201 a run | Stalled 6 to 14 s in 40 s |
| The mean of the last and the usual | 6 in one run, whose generator was late, and none in the others | Not measured |
| The least of the last three, starting from none | None | Stalled 0.35 s at each join, and started a jam |
| The same, starting from the first segment's | 10 to 56 a run | No stall |
| The first segment's counts only until a packet is lost (chosen) | None | No stall |

A model-made review found the third row's fault on real TCP, which the simulator cannot show. The price of the new rule is at 300 ms
round trips and four votes a second: 0.4 to 0.9 s of stalls a minute, against up to 0.6 s before.

## Other runs

These used `bench/machines` with other counts of nodes, a lower `edge_viewers`, pinned cores or a delaying link. Each is one run.

| Run | Before | After |
|---|---|---|
| 64 edges of 1,100 viewers, 17,500 packets, with faults. The generator was late in both | `bar_fresh` 96, `bitrate` 29 | No promise broken, and within the bar's limits |
| 16 edges on two cores, with no packet limit | 32 broken runs, 7.5% stalls, `bar_fresh` 120 | None, 2.8%, `bar_fresh` 126 |
| 80 ms and 1% loss, the peak at 0.003 | Tap to display 1.11 s | 1.00 s, and no promise broken in either |
| The same on full media, at 0.0001 | 1.8% stalls, `bar_fresh` 182 | Two runs: 1.3% and 1.4%, `bar_fresh` 0 and 227, tap to display 1.66 and 1.41 s |

The generator does not know that those last links are bad, so it excuses no late bar on them.

## Wrong guesses

- That an overloaded edge would see itself run late. Its timers were 1 ms late while the machine dropped half of its packets.
- That a gradual response is the safe one. A jam feeds itself, and the gradual one came too late.
- That answers were the load to shed. They are two of a vote's four packets.
- That four quick attempts could not hurt. Their first form capped the deadline at 0.8 s, which a review showed to lock out a slow link.

## After bridges

Busy, the jam signs and the clients' leniency were replaced by Terms. These are single runs of `bench/run machines` at 27,000 packets, on a shared machine. The strict
checks count a bridge as a break of `gapless` there, as they cannot see that the viewer's packets were dropped.

| Who pools votes, and when | Tap to display p99 | Stalls | Lost connections | Bridges |
|---|---|---|---|---|
| Each connection, after its own losses | Infinite | 2.2% | 17,972 | 8,977 |
| All, when the edge loses 4% of its packets. The generator ran 4 s late | Infinite | 2.6% | 6,946 | 4,590 |
| That, and answers wait for a segment too (chosen) | 1.09 s | 0.17% | 719 | 27 |

We had hoped that reacting on each connection, as TCP does, would need no measure of the whole edge. It came too late, as the gradual response had before.
A few breaks of `bitrate` stayed, all with two segments 0.18 s apart. A lost acknowledgement had become part of the viewer's usual delay, and was then
subtracted from a real loss. A small segment that met a loss is now charged its whole delay.

With an edge cut off in the storm and another across the close, at 30,000 packets, `switch` then broke 4 times on the dead edge's neighbours. Homes give an edge six
of those, where the ring gave sixteen. A wide battle's viewers now fall back on any of its edges, and pooling lasts at least 5 s. We tried the two only together.

Before that we spent six runs on a wrong rig. Without `--across`, the dead edge's viewers were played on its own machine, and all their handshakes went through its one
limited link. Hundreds of taps were refused whatever we changed. Four attempts 0.4 s apart date from those runs, and stayed.

## Seeing a jam in time

With reports and receipts, 27,000 packets broke `gapless` 442 times and `bitrate` 91 times on four edges. We counted one machine's packets by kind, twice a second. These runs had 8 cores, so 4 or 8 edges of 2,200 viewers.

The finale offers 33,000 packets, and pooled it takes 17,000 to 22,000. But the edge waited for 30% of its clean connections to lose a packet, which came 1.3 s after the first drop. By then resends, reports, Holds and dials had
raised the offer to 42,000, and drops lasted 3 s. A segment that is lost three times running becomes a bridge, so drops have to end within about 0.5 s. A lower threshold would let viewers' bad links pool the votes of good ones.

| Sign of a jam | Edges | Drops last | Broken |
|---|---|---|---|
| 30% of the clean viewers | 4, and 8 with a late generator | 3 s | 533 and 674 |
| 1% of them, and resends on the links to other nodes. Answers wait at once, before the terms reach the viewer | 4, and 8 | 0.7 to 1 s | None, and 4 |
| Resends on the links alone | 8 | 0.4 s | None |
| Links to three machines that had been clean for 5 s, so that a sick peer is no sign | 8 | Not counted | None in three runs |
| The same | 16 of 1,100 viewers, 14,000 packets | 2 s | None, with a late generator and a storm's p99 of 0.97 s |
| That, and a packet to each neighbour every 25 ms while votes or dials outweigh the segments (chosen) | The same | Under 0.5 s | None, and 0.80 s |

From 16 edges on, votes go through a relay, so too few links had packets to lose. The knocks cost about 2% of the budget. With four edges a machine they were a quarter of the top battle's packets, as each edge knocked at all 27 others. It now knocks at one edge of each of the six machines, which by computation leaves a quarter of those. The viewers' sign stays for edges that reach them by another network.

Two more faults showed on the way. A late segment whose report was lost too was never charged, which broke `bitrate`. And a link pinged only when it had itself been quiet, so a lane that was slow to answer a stream of batches passed for silent.

### When both mixers are gone

`top-battle-edges.toml` on five backs cuts off both mixers for 8 s. Its refused taps come from that outage and not from the finale: with no limit on packets, `switch` still broke 25 times.

| What made more work | Change |
|---|---|
| A starved edge refused each Join of the next battle, so its viewer dialled another edge, and found the doors rationed when the mixers were back | The Join waits if the neighbours are starved too |
| All viewers race at once: 3,700 dials a second at each edge, and 35,000 packets | None but the jam's own ration. A ration for every starved edge lost: `switch` broke 17 and 18 times against 9, and a full door delays the close |
| Each viewer's 16 bridges took a packet each: 55,000 a second | None. Bridges in shared packets (`cc2cd05`) took 39,000 and saved no tap. They also made the catching up after a simulated blackout steeper, with 4,233 drops against 2,769 |

The waiting Join took the breaks of `switch` from 32 to 82 down to 9, in one run. Calls then kept the viewers in the old battle, as its close came 17 s late: `switch` broke 87 and 91 times
without these changes and 70 to 101 with them, and in all runs but the one without a limit a viewer was live 2.6 to 4.4 s too late. The breaks come mostly in the second after the mixers return, when every viewer catches up, reports and joins at once,
and both the budget and the generator's cores are full. That is still open. Holds from edges whose neighbours are starved too would end the race, but would keep viewers from a far edge that has pictures. We did not try it.
