# The edge says what it has read

## The problem

TCP backs off in each direction by itself. After an outage an edge resends within a second, so it spoke, and the client took that for proof that it was heard. Its own chunks, votes and Joins
then sat in back-off for up to 7 s. Hosts were back 6.75 s after a blackout of 7 s, and votes that were cast in time missed a close.

The clients had a *doubt* for this, which tracked the last request and its answer. It knew nothing of chunks or of votes whose answers were merely slow, and took three flags and five exceptions.

## The rules

- **A Receipt** counts the messages that the edge has read on a connection. It rides in front of a Segment or Hold, so it costs 5 bytes and no packet.
- **One beat of grace.** The first Segment or Hold that leaves a message unreceipted may have crossed it. After the second the edge is deaf, and is dialled afresh with no need for Ready.
  The rule counts beats and not time, so a slow downlink, where Receipts queue behind pictures, does not set it off.
- **No grace after a silence of over 3 s,** when TCP's next resend is further off than a new connection.
- **A connection fails votes** if it says `retry` or does not hear them. This replaced a state for each vote, and a slow answer no longer dials anybody.
- **Steady turns** for hosts and for viewers with open votes: 0.6 s each, round a fixed ring. Every seventh is a usual one. Without that, a phone that has moved to a slower network would never connect,
  as its turns would stay shorter than a handshake.

Figures from real processes are of 16 namespaces with 32 edges on eight cores, thin media, and links that carry twice the steady packets. The cores are full during a recovery, and runs differ by
half a second. Times count from the blackout's end.

## Grace after a long silence

| | With grace | Without (chosen) |
|---|---|---|
| Simulated, 40 viewers, all edges cut off for 5 s: the last picture | 2.85 to 2.98 s, on thin media | 1.67 to 1.94 s, where the limit is 2.5 s |
| A blackout of 7 s, 6,400 viewers of whom 60% vote each second: 99% live | 4.75, 4.25 s | 4.5, 5.75 s |
| Its SYNs | 11,900, 11,300 | 18,800, 19,800 |
| The same with 9,600 viewers | 5.5, 5.0 s | 5.25, 6.0 s |

This is a real trade. A crowd of voters pays half a second, and has two seconds to spare for it. A small audience has none. To build the loser, set `kShortSilence` to an hour.
Before the edges held votes in a window, the crowd took 9.25 s against 4.75 s: they said `retry` to slow votes, and steady turns multiplied the dials.

## Ready in doubt

One study wanted it, since admitted viewers who get no Ready dial again and keep the door full. Another feared needless moves.

| 99% live | Ready in doubt | Withheld | Withheld for a second after deafness |
|---|---|---|---|
| A blackout of 3 s, 17,600 viewers | 4.25, 3.75 s | 3.25, 3.75 s | 3.75, 3.5 s |
| One of 7 s, 6,400 who vote | 4.5, 5.75 s | 4.5, 4.75 s | |

That is within the noise, though it leans against Ready. Withholding it can keep a viewer dark for as long as a doubt lasts, so it is said. The needless moves are stopped at the door instead.
Steady turns changed nothing here: 4.75 and 5.0 s without them.

## The door

A short listen queue ignored SYNs only on loopback. At 80 ms the handshakes that were under way outnumbered the queue, Linux answered the rest with cookies, and their requests were then dropped.

| Option | Verdict |
|---|---|
| A socket filter that drops SYNs | Recent kernels allow it only with `CAP_NET_ADMIN` |
| Accept, and reset | Five packets in place of one, and a refused client is back sooner than an ignored one. Not built |
| Steer a random share to a second listener whose queue is full (chosen) | It needs no privilege, and that listener's count of drops measures the demand |

How many to admit took three tries.

- With 50 a second, a back end's retries used up the doors of edges with fifteen viewers, two of whom came back 0.6 s late.
- A burst of 50 (`ff4e33e`) did not cure that, and a crowd opened 4,900 to 6,200 connections in place of 3,600. A larger ration for an edge with few viewers did cure it. At first that reached to 300 viewers, and edges of 200 on tight links then took 5.25 s in place of 3.5 to 4.0 s.
- Nearly all who dial in the first second are about to hear from their own connections, so the door then admits only ten. Of 17,600 viewers, 4,300 and 5,100 opened a connection,
  against 6,100, 6,200 and 7,200. They were live after 3.75 and 4.25 s, against 3.75, 4.25 and 5.25 s.

## Kernels without `TCP_RTO_MAX_MS`

Racing every silent link with a new connection would reset thousands of sessions, which is the storm that doubt exists to prevent. But TCP never sets its timer beyond the user timeout, and reads that
option again when the timer fires. A deaf node keeps it 0.9 s ahead on every socket, and so gets a resend each second. A process that stalls for longer meanwhile loses those connections.

With the option refused, 12,800 viewers were live 2.75 s after a blackout of 7 s, and hosts after 3.0 s. Release 0.3.0 took 7.25 and 7.5 s. Each is one run.

## Steady turns in a browser

Chromium delays each new WebSocket by up to 5 s after many failures, and an abandoned attempt is one. After six, the web client asks over HTTP first, and the answer starts the turn afresh.
With one edge of five back after 15, 16 and 41 s, twelve votes were answered after 0.2 to 4.3 s. The worst case is 4.4 s, when the seventh turn falls in the round, and a close waits 4.5 s.

## Handshakes

An edge spends 0.55 ms on one with a P-256 certificate, 0.95 ms with RSA-2048, and 6.3 ms with RSA-4096. A client that brought a key for P-384 added 3 ms, so in a rush it is asked for a cheap one, which
brought the mean for 40 at once from 3.5 to 1.8 ms. Nothing makes RSA-4096 fast, so the capacity model allows for it.

When an edge with 6,000 TLS viewers was killed, all were live within the limit, before and after these changes. Four of 43 taps that it hit were refused, but the generator was itself 0.16 s late.

## The least subset

A copy of the web client without the table's optional rows went through three of the auditor's drills. It kept every promise. Three of 54 returns to live came 4 to 5 s late, behind Joins in back-off.

## Where it stands

| Blackout, 12,800 viewers | 99% live | 97% of the hosts | The same with 0.3.0 |
|---|---|---|---|
| 1 s, at `29b5379` | 2.25, 2.0, 2.0 s | 1.25, 1.5, 2.25 s | 2.0 s, and 1.25 s |
| 3 s, at `29b5379` | 2.75, 3.0, 3.25 s | 2.5, 2.5, 2.75 s | 2.75 s twice, and 2.25 s |
| 3 s, at `46434db` | 3.25, 2.5, 2.5 s | 2.75, 2.5, 2.5 s | |
| 7 s, at `29b5379` | 4.75, 4.25, 4.25 s | 4.25, 3.5, 3.5 s | 3.0 s, and 6.75 s |

Hosts gained, and pictures did not. After 7 s they are slower: they took 3.5 s before viewers sent reports, which put a quarter of the uplinks into back-off. Nearly every viewer also gets an overdue picture
from its edge's kernel, joins again, and is sent its bridges twice. That is the next thing to remove. With 24,000 viewers the eight cores are too full to compare: after 3 s, 0.3.0 took 4.0 and 8.75 s,
and this took 6.75 s once and was not back in 10 s once.

## Wrong guesses

- That a Receipt shows a working uplink. One can lie in the edge's backlog from before the outage, so after a long silence only a count beyond the race's start does.
- That a deaf edge should be dialled at once in every case. Viewers dropped a second that had just got through a rationed door, a moment before its Ready.
- That the auditor's own viewer was as good a test as the web client. The first audit of the real one found that it missed a Goodbye which came with the upgrade, under the package `ws`.
- That reports and receipts would simply add up. With both, a recovery that filled the cores made every viewer look slow, so all reported each segment and the cores stayed full.
