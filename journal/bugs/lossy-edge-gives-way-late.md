# A lossy edge sometimes kept its viewers too long

- **Found by** looping `tests/bugs/clients/lossy-machine-keeps-its-work.mjs` on slowed cores. Viewers missed 1.6 to 2.7% of their pictures in 5 of 147 runs, where 1.5% is allowed.
- **Cause:** an edge [gave way](lossy-machine-keeps-its-work.md) only while its links kept coming back from a silence. That takes several losses in a row on a link in use. An edge that has given way uses few links, so its evidence ran out, and it opened again.
- **Fix:** once a second an edge reads TCP's counts of sent and lost packets for each link. Each machine has one vote. If most have lost over 12% for three looks, it gives way to a neighbour whose last word was that its own links are sound.
  After two such looks it knocks at up to seven machines, so that there are enough packets to count.
- **Test:** `ALossyEdge.*` drops 45% of a machine's packets by seed, and notes the last moment in 28 s at which the edge was open.

| Rule | A machine for each node: open after 8 s | Three machines |
|---|---|---|
| Returns from a silence | 17 of 40 plays, up to the end | 3 of 40 |
| Lost packets, over 15%, with a majority at each look | 0 of 40, at most 7.1 s | 0 of 40, at most 4.9 s |
| Over 12%, with a majority at the last look | 11 of 150, all by opening again | 0 of 150, at most 4.7 s |
| That, and it stays shut on a tie and while the sound edge doubts itself | 0 of 100, at most 6.2 s and mostly 3 to 4 s | Not played again at that size |

- **Failed attempts:** staying shut until the returns had stopped, and knocking to get more returns. Neither helped, by a measure that wrongly took a deaf edge for an open one, so that says little.
  The earlier finding that the share of resent packets is no guide holds only for the sum over all links, in which the busiest link drowns the rest.
- **Cost:** one `getsockopt` for each open link and second. While two of an edge's links lose packets, about 70 more pings a second.

## Two looks in place of three

That would give way at most a second sooner, which was not timed. It passed all the simulator's tests and the seeds up to 1,200 that disturb the network. In six reshuffles of `ALossyEdge.*` none failed, against one with three looks.
It is left out, since it met no real TCP. A short blackout that straddles a look loses packets in two, and every edge would then give way to neighbours that it remembers as sound.
Giving way at once needs looks that are shorter than a post's second, and a sign that packets get through between the losses.
