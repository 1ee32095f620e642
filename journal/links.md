# Links between nodes

## The problem

Role logic assumes sessions: messages arrive once and in order, or both sides hear of a reset. It also needs a verdict on
a peer within 0.35 s, since slower ones broke the 2 s switch promise in the design's simulation. A fleet can have a
thousand nodes, so idle links must cost nothing.

## Two nodes dial each other at once

This is the normal case at a cell's start. Three ways were considered, by reasoning only:

| Option | Verdict |
|---|---|
| One connection for each direction | No race, but twice the sockets, and a session then has two ends to keep in step |
| Only the lower ID dials | The higher one cannot start a session without asking, which is a dial again |
| Both dial, and the handshake ends in a verdict | Chosen. It costs one more round trip on a cold link |

No message travels before the listener's verdict, so the losing connection takes none with it. "The lower ID's connection
wins" is not enough alone: the loser's proof can arrive after the winner is up, and then looks like a restarted peer. A
listener therefore also turns down a connection if a session began during its handshake.

## Finding a healed path

TCP retries a lost SYN after a second and then backs off, so a dial that began during a cut finds the heal late. A fresh
dial starts every 200 ms. The earlier ones are kept for 1.5 s, because cancelling them would never connect over a round
trip longer than 200 ms.

With all packets dropped by nftables in a network namespace, one run each:

| Cut | Unhealthy after | Healthy after the heal |
|---|---|---|
| 0.7 s | 340 ms | 3 ms |
| 1.2 s | 341 ms | 269 ms |
| 2.5 s | 339 ms | 1 ms |
| 4.1 s | 338 ms | 0 ms |
| 4.17 s | 336 ms | 118 ms |

A cut under 1.5 s keeps its session, and so waits for TCP's own retransmission. That is the 269 ms.

## Our own stalls

A node that was stopped or starved sees every peer as silent. Looking into the socket before judging covers most of that,
but not a whole machine that stalls, where nothing was sent either. So time by which the check itself is late is not
counted as silence.

## The loop

The next timer is the timeout of the wait for input, so arming it takes no system call, and timers within a millisecond
share a wake-up. The price is that a timer can be up to a millisecond late. Input gets 2 ms a turn, or as long as the timers
took, so that neither starves the other. `World::now` reads the clock each time. A cached time was rejected because one
turn can push thousands of segments, and the pacer must know when each really left.

Each received message gets a buffer of its own size. Slices of a shared read buffer would save a copy, but a log entry or
a cached segment lives for many seconds and would pin that whole buffer.

Two nodes in one process on loopback, on a busy 32-core machine, two runs of a second each. CPU is for both ends:

| Traffic | Plain | TLS |
|---|---|---|
| 100 bytes and its answer, one at a time | 11 and 12 µs | 17 and 17 µs |
| 100 bytes, 200 a turn | 0.17 and 0.20 µs, 5 to 6 million a second | 0.28 and 0.35 µs |
| 62.5 KB | 12 and 21 µs, 3.8 to 4.9 GB/s | 101 and 85 µs, 0.9 to 1.4 GB/s |
