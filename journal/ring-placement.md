# Placing nodes and battles on a ring

[Homes](homes.md) have since replaced the ring and the load board.

## The problem

With rendezvous hashing over the whole fleet, every edge talked to every relay, most mixers and every shard. At scale 0.125 an
edge had 140 links and a relay 248, and the run failed on 493 machines. A small program that sent UDP among 15 machines showed why.
These are the cores that a machine used to send and receive, on three machines:

| Packets a second | Pattern | Cores |
|---|---|---|
| 10,000 | Each alone, on a 1 ms tick | 0.64-0.91 |
| 9,800 | 7 in a row to each of 14 peers, on a 10 ms tick | 0.22-0.27 |
| 10,000 | 100 in a row to one peer | 0.07-0.09 |
| 19,600 | 14 in a row, of 100 or of 1,200 bytes | 0.48-0.64 |

Bytes hardly count. A packet that travels alone costs three to ten times one in a burst.

## Options

| Option | Outcome |
|---|---|
| Rendezvous over the whole fleet | The loser, in `98a8504` |
| Fixed groups, one for each stage cell | Not built. Three mixers do not divide into two cells, and a new cell would regroup everything |
| One parent relay for each edge, for all its traffic | Not built. It adds a hop to every small battle's bytes |
| A ring, with rendezvous inside a window of 4 or 8 neighbours | Chosen, in `bb31131`. It is balanced at any size, needs no setting, and equals the old rule in a small fleet |

A battle's place comes from its nonce alone, and minting picks the shard to match. Had the place come from the shard, adding a cell
would have moved most running battles. The price of the ring is that a new mixer moves more battles than its own share, and that a dead
mixer's or relay's work goes to six neighbours and not to all.

| At scale 0.125 | Before, on 493 machines | After, on 340 |
|---|---|---|
| Links that an edge, relay and mixer had opened | 140, 248, 190 | 44, 86, 65 |
| Relays' CPU seconds | 596 | 258 |
| Tap to display and vote answers, p99 | 1.34 s, 0.38 s | 0.82 s, 0.20 s |

These are single runs on different allocations, and include the changes below.

## Sharing packets

- Mixers and relays push at most every 15 ms. An edge sends all lanes' votes to one relay, and its load too.
- A generator part plays one stretch of the ring, and acts every 10 ms, not every 1. It spreads a battle as widely as the edges would
  by themselves, since a narrower spread would have flattered them. Its records grew from about 50 to 200 bytes a viewer.
- An edge serves the viewers behind one address in a row, and its busy loop counts toward its load. One run of each, on the same 120 machines,
  with 8,000 viewers an edge and no finale:

| Build | Tunnel packets a second, edge | Cores: mean edge, worst edge, mean generator | Renditions an edge |
|---|---|---|---|
| Busy loop counted (`1ec8870`) | 16,900 | 1.15, 1.47, 1.24 | 2,576 |
| That, and viewers in a row (`21a9254`, chosen) | 12,400 | 1.14, 1.44, 0.98 | 2,566 |
| Viewers in a row only | 11,900 | 1.14, 1.61, 0.96 | 2,332 |

## The first edge of a large battle

Both runs at 0.125 broke `bar_fresh`, and in each exactly one edge machine was full for seconds of the finale. Its packets rose by
15,000 a second and the others' by 6,000. An edge used to wait for 17 askers of its own before it widened a battle, so the first edge
got 17 viewers for every edge in the fleet before the load board could react. A test with 128 edges shows it, where a fair part is 1,074:

| Rule | Most on one edge | Of 100 small battles that fill in 3 s, on over two edges |
|---|---|---|
| By askers so far | 4,764 | Not measured |
| Also by their rate, above 1.5 a second (`8ffad11`) | 1,407 | 71 |
| Above 2.5 (chosen) | 1,533 | 7 |
| Above 3 | 1,630 | 1 |

That edge also lost its network for half a second, and moved its streams 5,467 times, to all 43 mixers. A node now stays put while no
upstream at all answers. An edge that is short of CPU now sheds viewers, if the others have room. A model-made review broke the first
form of both rules: pings to three dead relays kept an edge deaf, and a lone edge shed viewers to nowhere. A second review found that
pings which were answered at once also counted as a deaf spell, and that an edge shed to others at their viewer limit.
[A second upstream](second-upstream.md) has since replaced the deaf spells.

On real processes, with 126 edges on one machine, the peak at 0.0125 and `edge_viewers` at a tenth, the finale added 4.5 times the mean
of packets to the busiest edge at `d6a65b8`, and 1.9 times at `afecfe2`. Both runs passed.

None of these three fixes has run on that many machines. Shedding is shown only in simulation: 5 or 10 busy loops beside an edge did not make
the old code fail, so those four runs passed alike. In one of them an edge shed 738 viewers, and no promise broke.

## Wrong guesses

- That fewer tunnel packets would save the edge's machine CPU. It saved the generator's, and nearly halved the edge's lateness.
- That the ring would keep the density of 15 machines. Both ends rose, the small one more: from 9,600 viewers an edge to 17,600, and
  from 7,700 to 8,952 on 120.
- That a battle could take twice as much of each edge. Without the load board its first edge then got 43% too many.
