# A waiting line at a full edge

## The problem

A viewer whom an edge refused dropped its socket and dialled again. That had three costs:

- **The crowd kept the door shut.** A full edge ignores SYNs at random, so a voter who had lost her socket got back in only by chance. With a quarter of the edges' CPU for 88 s, one run lost 166 of 2,896 votes.
- **Closes waited.** A close waits while doors turn clients away and a voter is unheard. In a repeat of that run it came 54.5 s late.
- **Refusals took the edge's time.** A waiting viewer sent 0.7 to 2.1 SYNs a second. The long rest needed a refusal, which an ignored dial never gets, and TCP repeated each dial. The edges ended runs until ten were left.

## The options

| Option | SYNs a second for each who waits | Back after the shortage | Votes |
|---|---|---|---|
| Rest longer between dials | 0.15 at best, with rests of up to 8 s | Up to 9 s | Still need the door |
| Tell each when to come back. [Built earlier](overload.md#what-was-tried), and dropped | The same | One wrong refusal cost 45 s | The same |
| Keep the socket, and repeat the Join every few seconds | 0 | Up to 6 s | Have a way |
| **Keep the socket, and let the edge call** | 0.013, for one dial in 75 s | As fast as admission allows | Have a way |

The first and the last are built, and the other rows' figures are reckoned. Repeated Joins would cost a quarter of the edge at four times its capacity, at about 30 µs each. A socket that waits costs only memory.

Ready already meant "this edge would take you now", so the line needs no new message. One flag on the refusal says that the edge will call. Without it a client does as before, which covers older edges, a proxy's few connections and an edge that is short of its own.
A voter in line tries other edges on its second socket, and leaves the first only for one that is Ready. So no such refusal leaves it without a way.
At first newcomers did the same. That made each cost up to five handshakes, and the load generator, which moves a viewer to another machine only between sockets, played their pictures across its network. Now they stay, or leave for an edge that is named.

## Dials that nobody answers

A client cannot tell a full edge from a tunnel, and a viewer who comes out of a tunnel must be live within 2 s and a tenth of the time that it was away. So only one that has been told `overloaded`, or has had no picture for 2 minutes, backs off.

An attempt that lives for 4 s sends three or four SYNs. One that ends after 0.9 s sends one, but never connects on a long path. So every fourth has its whole life. That comes to 0.145 SYNs a second at first, and to under 0.25 in the long run.
A browser goes on dialling for a request that was given up, which a page cannot stop. That was not measured.

## A close must wait for unread input

Once nobody dialled, the door no longer held the close, and that showed a hole which it had hidden. An edge answered a close's calls over its links while its viewers' sockets lay unread for seconds.
In one run 1,235 votes were open 2.4 s before the close, and all got in by luck. An edge now reports its votes as settled only up to the time before which it has read all its sockets. Epoll takes turns, so that time moves on in any flood.

## What it gained

These runs were made on four cores of a busy host, so only large differences mean much.

900 JavaScript viewers voted in a timed battle, while both edges kept a quarter of their calm CPU for 88 s:

| Build | Runs | Votes lost | The close was late by, in s | Viewers without a socket |
|---|---|---|---|---|
| Before | 1, and the one that found the bug | 0 and 166 | 54.5, and over 60 | Not counted |
| With the line | 2, of which one lasted 60 s | 0 | 23.1 and 2.0 | None, where counted |
| And the wait for unread input | 3 at once | 0 | 10.2, 3.9 and 4.9 | None |

The last three waited for edges that were too starved to answer calls, and never for a door. They still counted 13 to 307 of 900 voters as unheard, though no vote was missing. That was not traced.

`bench/run shortage thin 4147` ran once with the line and the back-off, while newcomers still went round, and with the levels as they were. Its dials count all of TCP's resends too.

| Offered | Dials a second for each who waits, before and after | Votes lost |
|---|---|---|
| 1.5 times, by a crowd | 1.85, 0.29 | 0 |
| 2 | 2.12, 0.37 | 0 |
| 4 | 0.70, 0.40 | 0 |
| 4 times, by lost cores | 1.88, 0.74 | 0 |

The line and the back-off were not measured apart. In the last row the edges' floor failed, so most viewers were racing and not waiting, and they were not back within 20 s.
A second run, once newcomers no longer went round, gave 0.37 and 0.38 for crowds of 2 and 4 times, and lost no vote. At 4 times by lost cores it gave 0.05, and all were back after 3 s. That build also judged a lossy edge after two looks. So the round was not the cause of what is over 0.3. 
A later trace of a crowd of 12,000 found 2,300 dials and 2,600 repeated SYNs a second. Its viewers arrive over many seconds, since a short edge answers their questions for directions slowly. We take the repeats for their first two attempts, which have their whole life and fall into the measured 20 s.
A short life for the second would give about 0.31, but would leave a viewer on a long path waiting for 20 s whenever its first edge is dead. Directions that say "all are full" would cost nothing, and were not built.

## What is left

- A crowd's first dials still pass the door one by one, at about ten segments' cost each. So a door stays rationed until the line has taken the crowd in. A voter whose own socket breaks meanwhile gets in by chance, and a close [may wait for it](bugs/shed-voters-miss-the-close.md).
- A viewer who is handed on still loses its socket before it has the next. The line could carry that too: end its run with a refusal that names the neighbour. The close would then have to wait for doors only after an older client was handed on, which takes a flag in the Join.
- A viewer in line notices a silent edge only when it votes, or within 100 s.
