# A waiting line at a full edge

## The problem

A viewer whom an edge refused dropped its socket and dialled again. That had three costs:

- **The crowd kept the door shut.** A full edge ignores SYNs at random, so a voter who had lost her socket got back in only by chance. With a quarter of the edges' CPU for 88 s, one run lost 166 of 2,896 votes.
- **Closes waited.** A close waits while doors turn clients away and a voter is unheard. In a repeat of that run it came 59.5 s late.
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
A viewer in line tries other edges on its second socket, and leaves the first only for one that is Ready. So no refusal leaves a voter without a way.

## Dials that nobody answers

A client cannot tell a full edge from a tunnel, and a viewer who comes out of a tunnel must be live within 2 s and a tenth of the time that it was away. So only one that has been told `overloaded`, or has had no picture for 2 minutes, backs off.

An attempt that lives for 4 s sends three or four SYNs. One that ends after 0.9 s sends one, but never connects on a long path. So every fourth has its whole life. That comes to 0.145 SYNs a second at first, and to under 0.25 in the long run.
A browser goes on dialling for a request that was given up, which a page cannot stop. That was not measured.

## A close must wait for unread input

Once nobody dialled, the door no longer held the close, and that showed a hole which it had hidden. An edge answered a close's calls over its links while its viewers' sockets lay unread for seconds.
In one run 1,235 votes were open 2.4 s before the close, and all got in by luck. An edge now reports its votes as settled only up to the time before which it has read all its sockets. Epoll takes turns, so that time moves on in any flood.

## What it gained

