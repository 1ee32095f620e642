# How long a client waits for its edge

## The problem

A client must leave a dead edge quickly, and must not leave a busy one or give up on a long path. In 0.1.0 it worked out for itself how long to wait. That took
17 durations and 4 counts in `src/client`, the web client followed only some of them, and joins had a cliff just above a round trip of 200 ms.

The root was that a run repaid lag at 5%, so every wait stayed in the viewer's bar for twenty times as long. With bridges a wait costs only itself.

## Silence: the edge says

| Option | Verdict |
|---|---|
| A fixed duration + 300 ms | 144,000 viewers on 40 small machines made 17,666 moves in a nearly healthy run. With 80 ms and 1% loss, 64,000 made 35,221 |
| The client grows more patient after signs of lateness, up to 1.7 s | It broke `bar_fresh` in 3 of 3,000 simulated seeds, as there were no bridges |
| The same up to 1.1 s, with Busy for jams (0.1.0, `39e465f`) | Moves fell from 112,618 to 35,445 when 40,000 viewers' edges were paused six times for 450 ms, and from 16,835 to 275 when everything was starved. The first long pause still moved viewers, since a client learns only from harm |
| A fixed 1.3 s (`efc8a1e`, whose edge states no terms) | Tap to display through a frozen edge was 1.65 s at p99, where 1.5 s is the limit |
| The edge states it in Terms (chosen) | 1.09 s in the same run, as with 0.1.0's rule. The edge knows its own pressure and the socket's losses before the client does |

Any whole message ends a silence, and a part of one does not, because a browser cannot see it. A client's own pause is no longer excused. The client has
no deadline for a join either, as the edge answers each.

## Connecting: race, and drop nothing

A dead edge and a long path look alike for the first second. A deadline must take one for the other, so each value has a cliff. Now an attempt stays open for 4 s, and
another edge races it after 0.4 s.

Join times in seconds, with 300 viewers on thin media and four edges, on real packets through the generator's phone paths. Each is one run, on a shared machine with a load
average of 30 to 50. A join includes one round trip for the list of edges, so it takes four, or five with TLS. The edge is the same in the first two columns.

| Path | Deadline (`062ee05`), p50 / p99 | Race (`efc8a1e`) | Race, and the edge with Terms |
|---|---|---|---|
| 180 ms | 0.73 / 0.74 | 0.73 / 0.74 | 0.73 / 0.74 |
| 210 ms | 1.70 / 1.74 | 0.85 / 0.86 | 0.85 / 0.86 |
| 210 ms, TLS | 1.93 / 1.97 | 1.07 / 1.09 | 1.07 / 1.10 |
| 600 ms, TLS | 7.93 / 8.22 | 3.03 / 3.05 | 3.03 / 3.06 |
| 600 ms, TLS, 1% loss | 7.96 / 12.26 | 3.03 / 6.23 | 3.03 / 4.52 |
| No delay, one edge frozen for 8 s | 0.02 / 0.43 | 0.02 / 0.42 | 0.02 / 0.43 |

The price is spare handshakes: by the schedule, one for each join whose handshake takes over 0.4 s, and two above 1.2 s. Their cost to an edge was not measured.

An edge has one attempt at a time. RFC 6455 makes a browser queue a second handshake to one address behind the first, so more would gain nothing there. With
few edges, it is TCP that repeats the SYN on a dark link: each second on recent Linux, but after 1 s and then 2 s on older systems.

## What is left

`src/client` has 9 durations of its own, and takes 5 from `deadlines.h`. Five of the nine are for connecting, one for votes without a run, and one for a displaced
host. The other two are an HTTP timeout and the step of an imitated slow link.

## Wrong guesses

- That a bridge could set the countdown like any segment. It is old, so it would show time that the battle no longer has. It may only lower it.
- That a browser retries as often as it is told to. Chromium delayed each new WebSocket by 2 to 5 s after 15 refused ones in a row. So after six, the web client
  asks over HTTP first, which also tells it of an expired token. On a link that was dark for 58 s this made no difference: the picture was live after 5.0 and 5.2 s with it, and 4.8 and 5.2 s without.
- That a video whose clock is at the right time needs no seek. After a suspension Chromium's clock had run on into the first segment after the bridges, while its decoder
  waited before them. The picture stayed frozen for 2 s more.
