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
- **TLS runs under the same connection code.** It gives up `sendfile`, and [has its own entry](tls.md).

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

## The whole edge beside its rivals

`bench/run delivery` put the first complete edge at 12.2 us for a 2 KB segment, with nginx at 29.6 and the bare loop at 10.0. For
62.5 KB it took 20.8 against nginx's 40.2. Both ratios were just under their floors of 2.5 and 2. The profile at 2 KB:

| Share | Where |
|---|---|
| 62% | `send`, which on loopback includes the receiver's TCP and its acknowledgement |
| 12% | `getsockopt(TCP_INFO)`, much of it the first touch of a socket that `send` needs next |
| 21% | Our own code and the clock. The top lines were the first read of each object: `Outlet::flooded`, `Timer::set`, `Node::run_timers` |
| 2% | `epoll_wait` |

The pacer's arithmetic in doubles, the first suspect, was not among the top 45 lines. The cost was cache misses, as a viewer is
touched only twice a second. Three changes went in together:

- A run woke when its next segment arrived, only to set a timer for its slot. It now sleeps until the slot, and asks for news only
  if the segment is not there by then.
- While one timer's callback is in the kernel, the loop prefetches the next timer's owner.
- Slots lie on a grid of 10 ms and not 5, which halves the wake-ups. `ring-placement.md` says how viewers share them out.

Old and new in turn, at load average 20 to 35, took 10.9 and 9.9 against 7.1 and 7.1 us.

The `TCP_INFO` call stays, and is most of what is left above the bare loop. It is how the edge learns that a segment was delivered
late, after which the next one must wait to keep the bitrate promise. `SIOCOUTQ` is cheaper, but does not show a loss that has been
repaired. The bare loop also sends to all its sockets in one burst, where the edge spreads its sends over the period.

`jams.md` changes what the edge reads from that call.

## Overload

With twice the viewers that two edges hold, the running viewers kept their picture from the first run, but a newcomer waited up to
2.5 s to be refused. The 36,000 who had been turned away each tried about twice a second. Clients now rest for up to 8 s after
repeated refusals by full edges.

Limits on count and bits protect nothing on a slow core, so an edge also refuses joins while its timers fire late. The loop's busy
share would leave more headroom, but a finale makes every edge busy for ten seconds while its viewers are still served well. The
test puts six edges on one core, with 15,000 viewers, and sends 60,000 more. These runs were on a shared machine:

| Version | Mbit/s held | Stall share | Tap to display, p99 |
|---|---|---|---|
| Refuse while 30 ms late, three runs | 510 to 536 | 0.0002 to 0.004 | 0.82 to 0.85 s |
| Also close connections that were abandoned before they were accepted | 642 | 0.058 | 1.15 s |
| That, and refuse from 25 ms late until back under 8 ms | 583 | 0.012 | 0.81 s |

The first row looked like the rule at work, but the one run whose metrics were read had refused nobody halfway through. Newcomers
gave up in the accept queue, and about a quarter of the edges' time went to the handshakes and tokens of clients that had left. Closing
those unread let live ones in, and showed that a plain threshold admits more at every dip. The two thresholds stayed. The early close
did not, as it only helped to fill the core. So on a core this slow, newcomers meet their own 0.4 s deadline and not a refusal, and
running viewers can miss the bar. An edge would have to keep part of its core free, which lateness shows only once it is gone.

A later run on an idle machine with cores half as fast was worse. Two edges at their default limits stalled 4% of the time, and the six
on one core fell far enough behind to break `bar_fresh`. This is open. Untried: admitting by the share of the loop that sends take, and
ending some runs when an edge stays late.

## Wrong guesses

- The benchmark first pinned the server to the last core. That core took the disk's interrupts, which were half of the profile.
- Files were first used from 16 KB. At 17 KB they saved under 0.5 us a send with 200 readers a frame, too little to risk on 12.
- The kernel's count of unacknowledged bytes was passed to the pacer as it came. Under TLS it includes 22 bytes or more for each
  record, so one vote answer in flight would have made a viewer look congested. The channel now remembers its last 32 records and
  counts what they carry.
- The connection limit first refused whoever came last. But a browser keeps its connection after asking where to connect, so a
  storm of joins could have filled an edge with idle HTTP. Those now give way.
- cpp-jwt was the first pick for tokens. Its source compares signatures with `==` and indexes a table with a signed byte, so the
  edge took libjwt. That library's getters read a claim of the wrong type as absent, which would turn a token with a bad `battle`
  into one for its whole room, so the claims went through the project's strict JSON reader. Its parser then refused a valid token with half an
  emoji in a claim that the edge never reads. What it still did was base64 and one HMAC, which Abseil and OpenSSL now do.
