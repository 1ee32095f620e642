# Playing regions on one machine

**Problem.** The load generator and the simulator knew one network. The only evidence about regions came from a prototype's shell rig, whose checker knew of no cut and whose count of crossings read plain packets.

## The way between regions

| Option | Finding |
|---|---|
| A namespace for each machine, as in the prototype | Not built. Every client would need a process in its region, and phone paths and the firewall a second form |
| One namespace, where an address shows its region, and policy routes lead through one tun device | Chosen. `regions.toml` with its 45 nodes takes under 2 cores, and the faults by address work unchanged |

The device takes whole bursts unless packets are to be lost, which keeps TCP's segments at 1,500 bytes without paying for each.

**What failed.** A phone's packets pass two devices, and vanished between them. The routes were right. Linux had already matched each packet to its socket on this machine, and forwards no such packet. `ip_early_demux` is off in the run's namespace.

**The device itself was late** when an isolation ended: TCP measured 330 ms where 200 were meant, although its thread used a third of a core. Each packet wakes a node, and four cores were nearly full.

| Its thread, in `regions/isolation.toml` | Packets over 50 ms late | The worst way back to live was too long by |
|---|---|---|
| As any other | 0, 8,063 and 315 | 0.8, 3.9 and 1.4 s |
| With a niceness of -10 | 9,912 | 4.0 s. Each node has a session of its own, and niceness counts only within one |
| With the lowest real-time priority (chosen) | 20 and 0 | 0.6 and 0.9 s |

What is left is [the product's](regions.md#back-to-live-afterwards-open). With all rungs near 300 kbit/s it was 0.6 s too.

## Counting crossings

| Option | Finding |
|---|---|
| Read the packets | Impossible, since links between regions have TLS |
| A counter on each node, over the segments watched | It also counts what nobody watched. That was 5% to 12% of the crossings in three early runs, against a limit of 1.05 |
| Each node keeps hashes of its latest 65,536, and the generator matches them with what its viewers received | Chosen. In calm runs it traced all but 2 of 27,448 watched segments |

## Warm, chained and cold

A tap needs the plain rendition, and a region whose viewers are all on the chain does not receive that. The first runs showed it: a third of all taps were of this kind. The report shows them apart, and gives them the warm taps' limit.

## A dead region's viewers

The rules call a lost region an outage for those whom it parts from their battle, and give no length. Its whole length would excuse clients that never move, so the checks allow 2 s, as for a zone.
That found that they did not move: the generator's clients ignored the spares, and waited 19.6 s for their region to return. The web client and `watch` try a spare only after a whole round of their own edges.

| Option | Finding |
|---|---|
| Put other regions' edges among a client's own | Reasoned: a phone that leaves a tunnel would often land abroad and stay, with every segment crossing for it alone |
| Probe all spares sooner | Reasoned: it changes what a crowd does in an overload, in fleets without regions too |
| Name the spares abroad, probe them after one unopened turn, and move only when two further attempts at home have failed since one answered | Chosen. Their stalls fell from 18% and 19% of the run to 0.6% and 0.01% |
