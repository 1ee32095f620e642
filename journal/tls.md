# TLS, and a rush at the front door

## The cost

With full media and cells of five, TLS doubled the fleet's CPU. Links made one system call for each record, and so for each large message's header
too. A viewer's segment of 62.5 KB took four.

Both now use `net::TlsSession`, which turns bytes into bytes and does no I/O. Its owner makes one `recv` for up to 64 KB and one `send` for up to 128 KB,
and small pieces share a record. What a full socket leaves over stays with the connection, already encrypted, and counts as unacknowledged.
Each write is still a `send` of its own with `MSG_EOR`, so trailers keep their own packets.

| Option | Outcome |
|---|---|
| Asio's TLS stream for links, and OpenSSL on the descriptor for viewers | What there was. Asio's buffers hold one record |
| One session class with no I/O | Chosen. It adds a copy, but all copying in the edge's own code is 7% of its time |
| No TLS between nodes with one address | Chosen. Both ends see it on the socket, so it needs no setting |
| TLS in the kernel | Not tried, as the test machines' kernel lacks it. It would still encrypt each viewer's copy |
| Writing the records ourselves, to skip the copies | Not built. It could save that 7% at most, for cryptographic code of our own |

In a profile of an edge that sends 62.5 KB over TLS, the kernel has 43%, libcrypto 35%, libc 9%, Duelcast 8% and libssl 5%. The first two are the floor.
OpenSSL 3.0 encrypts 3.9 GB/s with AES-256-GCM on that machine, which is 16 µs for a segment.

`peak.toml` on full media, with `--scale 0.0002 --cell-size 5 --tls`, ran three times on each commit in turn, on 32 shared cores with a load average of
28 to 54. Each node has its own address there, so every link is encrypted. The commits also differ in much besides TLS. The figures are CPU seconds.

| Commit | Edges | Relays | Mixers | Stage | Tally | Viewers per core |
|---|---|---|---|---|---|---|
| `39e465f` | 44.0, 37.7, 42.5 | 8.1, 6.6, 9.4 | 18.5, 15.6, 20.0 | 43.9, 38.2, 45.2 | 13.1, 10.5, 11.2 | 753, 884, 748 |
| `3bd2022` | 31.0, 29.1, 32.4 | 3.4, 3.4, 3.5 | 13.3, 12.8, 14.0 | 27.2, 25.0, 28.7 | 13.5, 13.2, 14.9 | 1,085, 1,151, 1,026 |

## Beside nginx

The two servers used to be measured one after the other, and the ratios varied by a factor of two between runs. They now take turns on one core, and
the figure is the median ratio of neighbouring windows.

The first version had 4,000 viewers over TLS. On an idle VM with a slow host, nginx then delivered only 78 to 92% of its segments, so there are now 2,000. In those runs
`39e465f` took 72.3, 76.5 and 80.8 µs for a segment, with ratios of 1.86, 1.99 and 1.70. `3bd2022` took 63.0 and 62.7 µs, with 2.02 and 2.35, and its third run
ended when an arriving viewer lost its connection, probably by waiting too long for a handshake.

With 2,000 viewers, three runs of each commit on a shared machine gave these ratios. The target was that they repeat within 15%. From the lowest to the highest, the newer
commit's differ by 16%, 7% and 19%, though each is within 12% of its median.

| Ratio | `39e465f` | `3bd2022` with the admission rule of `e61b734` |
|---|---|---|
| 2 KB | 2.08, 2.47, 2.13 | 2.20, 2.32, 2.01 |
| 62.5 KB | 1.92, 1.69, 1.88 | 1.75, 1.79, 1.87 |
| 62.5 KB over TLS | 1.85, 1.53, 1.32 | 1.79, 1.90, 2.12 |

So the plain ratios are unchanged, and miss their targets of 2.5 and 2. With 2 KB segments the kernel has 82% of the edge's time: 56% in sends, 10% in
`epoll_wait` and 9% in the `TCP_INFO` call before each segment. Duelcast's own code has 15%.

## A rush of handshakes

`bench/overload/handshakes.toml` sends 34,000 joins in 10 s to one edge that has 2,000 viewers and carries about 9,000. Each row is one run.

| Design | Machine | Viewers held | Stall share | Vote's answer, p99 |
|---|---|---|---|---|
| `39e465f`, with OpenSSL set to prefer P-384 | Idle | 131. It never seated the first 2,000 | | |
| X25519, and handshakes only behind the due segments. All are accepted, and closed after 0.5 s of waiting (`0e90b54`) | Shared | 5,560 | 0 | 0.14 s |
| Accepting also waits its turn, and the kernel queues 2,048 (`3bd2022`) | Shared | 8,663 | 0.031 | 0.61 s |
| The same | Idle | 9,208 | 0.0023 | 0.34 s |
| The same, and joins are refused once the other work takes 80% of the loop | Shared | 10,223 | 0.0006 | 0.49 s |
| The same (`e61b734`) | Shared | Not recorded | Under 0.0001 | 0.43 s |

The wrong guess was that closing a connection is cheap enough to do for everybody. A refused client is back within a second, so the edge closed 15,000
connections a second and had time for only 150 joins. One that the kernel ignores costs the process nothing, and turns to another edge after 0.4 s anyway.
The price is that a lone edge does not answer such clients at all.

Handshakes that give way to viewers make nothing late, so lateness alone admitted viewers until the core had no margin. That is why joins stop at 80%.
The votes still miss their 0.25 s. The figure includes viewers who vote while they wait to join, but that cause was not checked.

With four busy loops on the edge's core, the second design admitted almost nobody: the edge always had work, so it was always late. The later designs were not run that way.

## Other floods

- **Unfinished requests, handshakes and unread responses** share one budget of memory, and the oldest go first. A limit on their number would have to assume the
  worst size for each. The kernel's buffers are left out, as an honest reader of a large segment fills them too. With 8,000 unfinished requests of 75 KB, the
  edge held 678 MB at `39e465f`, and holds 114 MB.
- **Two steps of the loop** had no time limit: the connections that were due a revisit, and those whose deadline had passed. Both now yield after
  1 ms, and a late response is written in such a turn and not inside the edge's call. A stop of 0.9 s had been seen with 2,000 sockets that pipeline fetches and never read.
  The same flood for a player's file stopped neither commit for over 10 ms, so only a test with a slow handler shows the cure.
- **A token's sockets** are limited by closing the oldest. Refusing the newest would let sockets on a lost network lock their viewer out. The code is a lasting one,
  or viewers who share a token would displace each other for ever.
