# A simulated network that can fill

## The problem

One second without network took a fleet of 56 machines down for good, while 100,000 seeds had passed. The simulator could not show it. Its links had no limit, its pings
and dials were not packets, and its fleets had three edges, so every node knew every other from the start. Its test of growth allowed a stage member a link to every edge.

## Choices

| Question | Options | Choice |
|---|---|---|
| How much of TCP? | Segments, windows and acknowledgements. Or only set-up, order and timeouts | The latter. It is enough for the collapse: at 0.2.0's rules, 8,000 viewers on 8 half-full links had 0% live 10 s after a blackout behind a queue, and 35 to 47% behind a policer. Namespaces on one real machine had 26% after 18 s behind a policer, but recovered behind a queue after 15 s |
| Are pings always packets? | Always, or only while the network is disturbed or has a budget | The latter at first. It kept every earlier seed and story as it was, which showed that the new layer changes nothing by itself |
| What is a fleet's usual level? | The 5 s before the faults, or the same seed without faults | The second. Waiting for a steady level would have kept faults away from a fleet whose nodes have not dialled each other yet. Of 120 seeds, one had collapsed (4.5 times the packets), and the others came to at most 1.22. The first version measured the faultless fleet from 10 to 20 s, and 9 of 3,000 seeds failed for their links. But the faultless fleets rose as far by 40 to 60 s, so it now compares equal ages |
| Do the checks excuse a slewed clock? | A stage whose clock gains 1 in 12 closed early, and the first idea was to move the scheduled close with it | No. A time daemon does not slew `CLOCK_MONOTONIC_RAW`, so the nodes read that, and a slew moves only their wall clocks |

Budgets alone do no harm: with the blackouts and lags taken out, none of 240 seeds failed. With them, about half of the large fleets did, and no small one.

## Growth at the rules of 0.2.0

The figures are of the worst node or machine, in one run each, with one battle watched on every edge.

| | 32 machines | 250 machines |
|---|---|---|
| Links of a stage member | 155 | 1,032 |
| Packets a second, steady | 6,175 | 9,286 |
| In the 3 s after the home's link stalls for 0.6 s | 4,939 | 23,643 |
| In the 3 s after the whole network does | 16,715 | 65,017 |

The mean over the machines hides this: it grew 0.95 and 1.43 times after those two stalls. So the test judges the worst machine as well.

## Bytes, disks and CPU

At 0.3.0 a real fleet had seven loops that outlasted a hiccup, and no simulated test saw one. Its links counted only packets, its disks and loops took no time for their work, and it ran a copy of the link's rules.

| Question | Options | Choice |
|---|---|---|
| Whose link logic? | Keep the copy and its short cuts, or run the server's | The server's. `Link` lost its sockets, and the simulator gives it wires. Pings and handshakes are now always events. At once 11 of 1,091 tests failed: 7 for my model, and 4 for timing that the copy had hidden. The copy also let a process's next life join a connection of its last, which was the "leaderless" run of the roll's first sketch |
| A window for TCP | None, a fixed 64 KB, or one that grows | With none, one large message takes a link's whole queue. I guessed that a fixed one would do, but it starved six hosts at a lag of 150 ms. It now grows by slow start while the path lags |
| The cost of CPU | By message type, or one price | One price: 10 µs and 2 ns a byte, scaled until the busiest node is at 60%. It ignores that a busy node shares system calls between messages, so it is harsher than real processes |
| Slow cores for real processes | Control groups, or a preloaded library | The library. It needs no particular kernel set-up, and slows disks too |

Of 252 pairs of a tight resource and a strike, 23 did not heal before any cure (`6ffd9d3` with this test):

| Tight | Failed | The known loop |
|---|---|---|
| A tally member's disk, and its link | 7, and 4 | Votes and gifts |
| A mixer's link | 3 | Standbys, and stale cuts |
| A stage member's link | 2 | Chunk copies |
| A mixer's CPU | 7 | None. It was new, and outlived the first windows for chunks and cuts |

The simulator has no webhooks or HTTP, so those loops have tests of their own.
