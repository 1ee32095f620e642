# A full edge

## The problem

At twice the viewers that the edges hold, those who already watched stalled. `bench/run overload` on one machine of 8 cores, with the generator beside the nodes, at `8f6c4b2`:

| Part | Stalls | A vote's answer, p99 | Bridges without a cause |
|---|---|---|---|
| `viewers` | 34% | 1.7 s | 70,354 |
| `cpu` | 3.5% | 1.1 s | 9,076 |
| `handshakes` | 2.9% | 0.74 s | 0 |

Sampling an edge each second showed three causes. Its loop gave input as long as its timers had taken, so a crowd of refused viewers got half of a core that was already behind. It refused only once it was late,
and a rush had by then seated more than it could serve. And its load left out the waits for a core, and cut each long turn to 150 ms, so it read 0.85 while its timers were 140 ms late.

## What was tried

`ef442a8` has every part, each with a switch. Each figure is one run, with that part off and the others on. Other work shared the machine during some runs of `cpu`, so only large differences there mean much.

| Without | `viewers`: stalls, answer | `cpu`: stalls, answer | Kept |
|---|---|---|---|
| Nothing | 0, 0.09 s | 0 in three runs, and 0.17, 1.0 and 0.82 s | |
| Requests waiting for spare time | 0.06%, 0.97 s, in an earlier form | 1.1%, 1.2 s | Yes |
| Refusing by the loop's share, scaled to a rush | 0, 0.11 s | 0.8%, 1.1 s | Yes |
| The ration of connections, with its rests | 0, 0.10 s | 1.6%, 1.0 s | Yes |
| A waiting line: each refused viewer is told when to come back | 0, 0.10 s | 0, 0.21 s | **No** |

The line saved 6% of the edges' CPU and a third of the clients'. But running viewers gained nothing, it needed a new message, and one wrong refusal in a harmless rush kept thousands out for 45 s.

## Wrong guesses

- That scaling the whole load by the growth of the audience would do. A join costs about as much as ten segments, so a harmless rush of 2,000 a second was refused at a quarter of the edge's room. Only the time in timers follows the audience.
- That making `accept` wait would limit the door. It is the cheapest part of a connection: a millisecond of it brings 15 of requests.
- That a plain connection whose client has closed is stale, as one that awaits a handshake is. A client may close its half and still read.
- That only the edge delayed the platform's close. The generator also queued it behind the viewers' questions.

## Three runs of each part

Fourteen of 15 kept the bar on an otherwise idle machine of 8 cores. One run of `cpu` missed with a vote's answer of 1.0 s, where the others had 0.21 s. We guessed that the ration falls too slowly once the loop is late.
A faster fall gave 0.22 to 0.25 s in three runs, but one of them never showed a final, so it was not kept.

## Mixers, and a battle's width

A mixer of 8 threads on one core capped each job's measured slowdown at 4, so it took on twice what it could make. It now runs no more threads than it has cores, and the cap follows the measure. With two H.264 battles and 30 viewers,
bridges went from 4.7% of the segments to none, in one run each.

A battle's width ignored its bits. At the default limits, 281 viewers of the top rung are more than an edge may send. The width now also leaves half of each edge's bitrate free.

## What is left

The ration cannot tell a host or a resuming viewer from a newcomer, since it acts on SYNs. While a crowd knocks, they need several tries, and under TLS many.
