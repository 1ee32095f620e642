# Push transport

## The problem

An edge core should carry 10,000 viewers or more. Each gets a segment twice a second, and in a finale sends about three votes a
second. A switch has to take effect at the next boundary, and every byte counts against the viewer's bitrate. The edge can pace
and switch only what it pushes, and a pulling player's polling and buffer come on top of every switch.

These figures were taken before the project began, with 10,000 connections on one core. They are microseconds of server CPU for
each segment, on a slower machine than the runs below.

| Option | 2 KB | 62.5 KB | Bytes a connection |
|---|---|---|---|
| nginx serving HLS | 44.9 | 44.8 | 530 |
| Beast's WebSocket stream | 15.3 | 32.2 | 4,700 |
| Asio, writing frames made once | 14.9 | 28.7 | 490 |
| A bare `write` loop | 12.9 | 31.2 | 50 |
| io_uring | 12.5 | 28.6 | 100 |
| `sendfile` from a memory file | | 19.2 | 50 |

So the kernel is most of the cost, and what is left to win is system calls, copies and memory. Beast's stream alone is over the
2,000 bytes that a viewer may take. None of these rivals was built again here.

## The choice

One WebSocket for each viewer, with HLS beside it for stock players. Beast parses HTTP and nothing else.

- **Client sockets are in one level-triggered epoll set**, nested in asio's. Asio would need a pending operation for each
  socket. Here a vote costs one `recv` into a shared buffer, and nothing is re-armed. The price is a frame parser of our own,
  which is fuzzed against the rule that no way of cutting the bytes changes the messages.
- **A send is one system call, made at once.** A queue exists only while the socket is full, and holds the shared frame itself.
- **A frame of 24 KB or more moves to a memory file at its twelfth send**, so small audiences never pay for one. At most 256 are
  open. A new one closes those older than 1.1 s, since caches keep frames for 15 s and would otherwise use up the descriptors.
- **Sockets get the loop for about 1 ms at a time**, so a rush of handshakes cannot hold up due segments.
- **TLS is OpenSSL on the descriptor**, under the same connection code. It gives up `sendfile`. Its cost is not measured here.

## What it costs

A throwaway probe ran the real HTTP server and sockets with empty sessions: 10,000 loopback connections, 50 frames a round, and
clients that poll every 2 ms. Rounds alternated with a bare `write` loop on the same sockets. Each figure is the median of 9
rounds, in microseconds of the server thread's CPU, for three runs on a shared 32-core machine with a load average near 55. The
edge's own logic is not included.

| Segment | Bare `write` | `Socket::send` | With the `TCP_INFO` check before it |
|---|---|---|---|
| 2 KB | 5.3, 5.4, 5.8 | 5.1, 5.2, 5.7 | 4.8, 5.5, 5.9 |
| 17 KB, from a file | 7.4, 7.2, 7.4 | 7.1, 6.9, 6.9 | 7.7, 7.3, 7.3 |
| 32 KB, from a file | 9.7, 10.3, 9.0 | 7.8, 7.2, 7.0 | 8.4, 8.3, 7.7 |
| 62.5 KB, from a file | 13.2, 14.4, 14.3 | 9.3, 10.2, 10.0 | 9.8, 10.9, 10.7 |

Reading a vote took 2.4 to 2.7 us. An idle socket held 191 bytes of heap, an empty session included. Accepting and upgrading took
14 to 15 us without a token check. At about 8,000 connections a second, the longest turn of the loop was 1.6 ms of CPU.

## Wrong guesses

- Files were first used from 16 KB. At 17 KB they saved under 0.5 us a send with 200 readers a frame, too little to risk on 12.
- The kernel's count of unacknowledged bytes was passed to the pacer as it came. Under TLS it includes 22 bytes or more for each
  record, so one vote answer in flight would have made a viewer look congested. The channel now remembers its last 32 records and
  counts what they carry.
- The connection limit first refused whoever came last. But a browser keeps its connection after asking where to connect, so a
  storm of joins could have filled an edge with idle HTTP. Those now give way.
- cpp-jwt was the first pick for tokens. Its source compares signatures with `==` and indexes a table with a signed byte, so the
  edge uses libjwt. That library's getters read a claim of the wrong type as absent, which would turn a token with a bad `battle`
  into one for its whole room. The claims go through the project's strict JSON reader instead.
