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

A part of a message does not end a silence, because a browser cannot see it. A client's own pause is no longer excused. The client has
no deadline for a join either, as the edge answers each.

## Silence starts a race

In 0.2.0 a client dropped a silent connection and dialled up to four edges. After one dark second every client did so at once, on links that were half full, and a
fleet of 56 machines never recovered. A move costs about fifteen packets, and the old connection is the likelier one to come back. So it is now kept.

| Question | Chosen | Passed over |
|---|---|---|
| When does the second win? | When Ready comes on it during the silence | On opening: an unfit edge wins races that it cannot serve, and refusing the upgrade would shut out votes. On an earlier Ready: it proves no way |
| How many attempts? | One, replaced after 0.4 s, then up to 2 s, or 8 s if it opened | Four at once: each costs a SYN a second. A longer turn for all: older systems resend a SYN only after 1 s and 3 s |
| Long paths? | A turn also gets the quickest handshake so far | A fixed turn, which has a cliff at some round trip |
| Only one address? | The silent edge is raced too, last in each round | Giving up the connection after some time, which loses a quiet edge's clients |
| What ends a silence? | Anything but answers to votes and taps | Any message: a viewer who kept tapping stayed 4.7 s on a quiet edge, in the simulator |
| A refused tap? | Join again on the kept connection, which ends the old run | Dropping the connection, as before. Switching back, which shows the refused layout for a moment |
| A picture that waited in the edge's kernel? | Over 2 s late, it is ignored and asked for again, which brings a bridge | Showing it: `bar_fresh` broke in 3 of 3,800 seeds, each time with every edge out |
| An edge that speaks again while the viewer's own TCP still backs off? | It is in doubt until it answers the last request. That matters only for an open Join, or for a tap of 1.7 s, which dials the same edge again | Racing on until the answer: with 60% of a simulated crowd voting, dial packets rose from 6,585 to 11,919 in the second after a blackout. That and dialling for a tap of 0.8 s also moved viewers off edges that had only been starved, whose answers can take seconds. The price is that the stuck tap is refused, by the edge |

The patience after a false alarm (twice the silence, for 5 s) was not measured by itself.

Measured with 16 namespaces of 1,500 viewers on thin media, on a shared machine with a load average of 25 to 48. The edges' admission and the nodes' own
changes are in these figures too. Times count from the fault's start, until 99% of the viewers are live.

| Fault | 0.2.0 | Now |
|---|---|---|
| One machine is cut off, two runs each | 1.00 and 1.00 s, at 1.33 and 1.35 times the steady packets | 0.75 and 0.75 s, at 1.20 and 1.21 times |
| A blackout of 1 s, one run | Not run again. An earlier run took 15.5 s | 3.25 s |
| A blackout of 3 s, one run | | 4.5 s |

These runs came before the rule for overdue pictures. A first form of it also took a real segment after bridges, and kept racing until the Join's answer. With it, and with further changes to
the nodes, a blackout of 3 s took 8.75 s behind a queue and 6.75 s behind a policer, and one of 1 s took 3.0 s. So the rule now takes only the very first segment, and calls the race off.

Tap to display for the viewers that a fault hit was 0.90 s at p99 in `peak-faults.toml`, and 1.00 s in `half-cut.toml`, in one run each at scale 0.002.

With nothing open, the older attempt is still kept for 4 s. A deadline in its place made joins at a round trip of 210 ms take 1.70 s instead of 0.85, and at 600 ms with TLS 7.9 s instead of 3.0.

## Votes through two edges

The same second connection takes the votes that the first fails. At first any vote without an answer for 1 s opened it. But in a finale on links that are short of packets every answer is that slow, and
such a run broke down. While there is a run, only a `retry` now opens it.

Each edge paced only its own bytes, so ten votes a second on a rung of 10 kbit/s went 280 bytes over the cap in 10 s.

| Option | Verdict |
|---|---|
| The first edge slows its pacer after each `retry` | The picture fell 1.5 s behind in a tally outage, where there is no second connection at all |
| Votes say that they go through two edges, and the edge with the run pays for both (chosen) | No excess, and no cost to other viewers |

The first edge pays at most 5 s ahead. Without that bound, a backlog of 250 votes that was sent each second stopped its own answers for minutes. The second edge
answers faster than a rung of 10 or 15 kbit/s has room for, so such a backlog can still pass the cap there.

## The countdown

It ran from a segment's arrival, and flag 8 held it until the next, so a last picture with a stopped clock showed time for good. Now it runs from when a segment was due.
Indexes cannot say when that was, since a stage skips periods after an outage. The cut times can, but the stage's clock may be set back, so a segment counts as at least a duration
after the last. A further 1% allows for drift. A page cannot tell a sleep from a clock that was set forward, so it then shows too little time until the next battle, which is the safe side.

## Wrong guesses

- That a bridge needs its own rule for the countdown. It did only while the countdown ran from arrivals.
- That corking the socket would put Ready in the upgrade's packet. Each write ends a record, so the session now sends the upgrade's response itself.
- That an old Ready caused the needless moves in two simulated lags. They stayed when only a fresh one counted. The rule was kept, as it needs less state.
- That a browser retries as often as it is told to. Chromium delayed each new WebSocket by 2 to 5 s after 15 refused ones in a row. So after six, the web client
  asks over HTTP first, which also tells it of an expired token. On a link that was dark for 58 s this made no difference: the picture was live after 5.0 and 5.2 s with it, and 4.8 and 5.2 s without.
- That a video whose clock is at the right time needs no seek. After a suspension Chromium's clock had run on into the first segment after the bridges, while its decoder
  waited before them. The picture stayed frozen for 2 s more.
