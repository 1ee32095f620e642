# A margin for weak phones

## The problem

In `weak-phones.toml`, with round trips of 200 ms and 1% loss, players stalled for 1% of the time, and the worst group's tap took 1.07 to 1.32 s. The aims were 0.6% and 1.1 s.
The simulator has no TCP, so we traced every packet of real runs, with each picture's sending and showing. One run's stalls, after each viewer's first 3 s:

| The picture that stalled | Share of the time |
|---|---|
| Left on time, and lost a packet once | 0.37% |
| Lost one packet twice | 0.24% |
| Left late, mostly for the bitrate cap, and lost a packet | 0.20% |
| Lost nothing | 0.02% |

One repair fits the buffer of 300 ms, so the first row needs a cause. As BBR begins a repair, it cuts its window to what is in flight, and 205 ms after a picture that is little more than the trailers.
The next picture then waits 200 ms for the repair's end, and a loss of its own stalls the player. Half of all stalls missed by under 55 ms, and seven in ten by under 80 ms.

## The rule

A player runs fast on early pictures, so sending them sooner gives it no more buffer. But a picture counts only once it is whole. So on a long, lossy path it leaves sooner by a margin, and its last byte waits until it is due.
The margin is what two round trips take beyond the buffer, and at most 100 ms. It needs no further packet. A tap must then reach the edge that much sooner, and answers to votes wait behind the last byte.

Such a picture hides the path's pace. So a size that may still rise has no margin, and one picture in each group goes without.

## Options

These had ten runs side by side on a quiet machine of 32 cores, and four runs each. The tap is the worst group's p99. The storm's is the slowest of 90 taps, so the mean of all taps' p99 is beside it.

| | Stalls, % | Tap, s | All taps: p99, median |
|---|---|---|---|
| Before | 1.13, 1.03, 0.91, 1.01 | 1.28, 1.25, 1.19, 1.29 | 1.17, 0.74 |
| A stalled player's backlog waits at the edge, all but 30 ms | 1.05, 1.08, 1.13, 1.13 | 1.29, 1.31, 1.34, 1.38 | 1.19, 0.73 |
| That, and a margin of 60 ms | 0.86, 0.81, 0.91, 0.76 | 1.23, 1.27, 1.57, 1.34 | 1.20, 0.77 |
| That, and the whole margin | 0.75, 0.72, 0.68, 0.64 | 1.23, 1.23, 1.14, 1.24 | 1.18, 0.79 |
| The same with all but 100 ms waiting | 0.69, 0.67, 0.73, 0.66 | 1.14, 1.27, 1.16, 1.24 | 1.18, 0.80 |
| The margin alone | 0.60, 0.67, 0.65, 0.67 | 1.37, 1.25, 1.23, 1.13 | 1.18, 0.80 |
| As the fourth row, without three lone bytes behind the picture's bulk, and with two trailers | 0.71, 0.74, 0.71, 0.71 | 1.42, 1.22, 1.31, 1.31 | 1.21, 0.80 |
| As the fourth row, with up to 150 ms on faster links | 0.69, 0.74, 0.76, 0.69, and `bitrate` broken once | 1.23, 1.28, 1.19, 1.22 | 1.19, 0.80 |

The chosen form is the margin alone, without the lone bytes, and with no margin in a connection's first 4 s, since the pace is then underrated. Three runs on four cores of a shared machine stalled 0.70, 0.60 and 0.66%, and their taps took 1.36, 1.29 and 1.32 s.
**So both aims are missed.** Stalls fall by a third, and the median tap and the p99 of a vote's answer each take 60 ms longer. The taps' p99 may be up to 40 ms worse, which these runs cannot tell from chance.

Thirty further runs were to try a margin for a run's first picture, fewer pictures without one, and a margin from a connection's start. They settled nothing, since the host took 250 to 420 core seconds of each round, where it had taken 3 to 14.
28 failed, with stalls of 0.9 to 3.8%, and eight of one round's ten broke `switch` once. None was without a margin. Four runs at once on four cores, which starves them, broke `switch` 2 and 15 times without it, and 1 and 3 times with it.

## Why taps stay over 1.1 s

Without a loss, a tap takes 0.62 to 0.87 s. One in a hundred is lost on its way up, which adds 0.25 s. About as many again meet a stall, which adds 0.3 s or more.
So the p99 lies among those, and the slowest of a storm's 90 is mostly one of them. Fewer stalls make up for the margin, and no more. A tap that outlives its loss needs a second way to the edge, and one that outlives a stall needs a transport that can drop old pictures.

## What failed

The first three were single runs on a busy machine, where the same program gave 0.96 to 2.1%.

- **Spreading each picture over 150 or 190 ms,** to keep packets in flight: 0.95 to 1.20%. It slows every repair and all catching up, and the keyframe then meets the small window.
- **Faster bursts,** to be out before the repair begins: 1.08%.
- **Keeping back the end of all pictures but keyframes:** 0.96 and 1.03%. The player runs ahead on the quickest pictures, so one early picture in each group wears the margin away. So does a next picture that ends the wait early.
- **Keeping a stalled player's backlog at the edge.** Of the slowest 45 taps, over half had waited in a buffer that a stall had lengthened. But most of that was already in flight, or followed a stall too close to call.

## Mixing for slow viewers

This was not changed. With a fifth of 2,000 viewers slow and a fifth stalling, one run mixed 1.036 segments for each watched. [The open case](bugs/stalled-viewers-waste-mixing.md) has every viewer so.
To waste nothing, a lagging run would have to fetch each picture as it sends it, over a second after its cut. By the manual's figures, decoding four hosts again then takes four times the CPU of the mixing that is saved.
