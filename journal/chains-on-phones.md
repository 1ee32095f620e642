# Chains on phones' paths

## The problem

With 0.8.0's sending, a study's chains at 250 ms stalled 4.1% of the time on `weak-phones.toml`, where 500 ms had 1.2%. A repair takes 200 ms of the player's 300. The edge spent the rest, and gave it back at 5%.
Apart from that, BBR sent a segment in 22 timed bursts, which cost 371 µs of a core where a bare probe takes 168.

## The result

Each cell has tap to display p99 in seconds, and then stalls in percent. The runs had synthetic chains of 135 and 59%, two at a time on four cores. All twelve passed. The first two columns are the study's.

| | 0.8.0 | 0.8.0 at 250 ms | Chained, three runs |
|---|---|---|---|
| `phones` | 1.17, 0.01 | 0.84, 0.11 | 0.82, 0.80, 0.79; 0.03, 0.02, 0.02 |
| `policed-phones` | 1.16, 0.13 | 0.82, 0.08 | 0.75, 0.75, 0.76; 0.03, 0.05, 0.04 |
| `weak-phones` | 1.65, 1.21 | 1.26, 2.23 | 1.24, 1.25, 1.20; 0.91, 0.99, 0.98 |
| `rough-phones` | 1.35, 0.51 | 1.05, 0.89 | 1.09, 1.28, 1.20; 0.65, 0.65, 0.65 |

## The rules

- The edge follows the player by its reports, and sends each picture so that it finds the buffer full. Small pictures go later than keyframes, or the player would run ahead on them.
- Trailers, chasers, restarts and reports go by the rung's bitrate, and no longer by a picture's size. So does the test for a step down.
- A segment may always follow others in flight if the cap allows them all at once.
- What counted pictures now counts time: the path's pace is the best of 2 s, and "too slow" takes three short pictures.
- After late bytes, the cap's bucket slows down in two gears, and only as far as their lateness needs.

## The way there

Single runs, unless two figures are given.

| Step | `weak-phones` | `policed-phones` | `rough-phones` |
|---|---|---|---|
| The study's cures, by mistake with few reports and no refill | 1.29, 2.08 | 0.82, 0.40 | 0.99, 1.01, and `switch` broken once |
| With those, small pictures later, and more in flight. Three runs at once, which were short of CPU | 1.61, 1.84 | 1.83, 1.72 | 1.17, 0.69 |
| The same, two at once | 1.43, 1.25; 1.11, 1.09 | 1.15, 0.74; 0.21, 0.04 | |
| A second thread in the emulator, keyframes on credit, 100 ms kept in hand, three pictures for "too slow" | 1.27, 0.93. `auto_bitrate_share` rose from 0.91 to 0.99 | | |
| The same with 0.6 trailers for each packet (rejected) | 1.29, 0.77 | | |
| Nearly the final rules, with `--plain` | 1.49, 0.87 | | |

The emulator's one thread was full whenever a crowd got its keyframes, and then fed the policers in bursts.

On a long path, the next picture leaves in the middle of a repair, while BBR's window is only what was in flight. Such pictures stalled ten times as often. More trailers widen that window, but cost half as many packets again.

## Busy scenes

| Sizes, in percent of a plain segment | Stalls on `weak-phones` |
|---|---|
| 150 and 92, keyframes on credit | 1.53 |
| Credit only for a keyframe's longer way, which the cap needs | 1.78 |
| The same with three gears, and then with less charged for a repaired picture | 1.93 and 1.75. Both failed `back_to_live_excess_s` |
| The same with 60 on either side of a keyframe (chosen, with two gears and the full charge) | 1.03 |

We had guessed that the edge's rules were the limit. It was the budget: the cap allows 2.15 plain segments at once, so a full picture beside a keyframe must always wait.

Random delays in `transit_test.cpp` then found three ways to break the cap. A small picture after a late keyframe passed for a step down. The first guess of the pace was twice too slow at 250 ms. Pictures that waited behind one hiccup passed for the path's pace.
Waiting for each keyframe's acknowledgement put busy chains seconds behind, so the edge waits only where a keyframe meets a plain picture, and only if the news is due within 0.35 s. Further away, a sudden delay can still break the cap.
The same trials broke it for a client that takes chains and sends no reports, in about 1 of 100 minutes. No shipped client is such, and the tests leave that case out.

## Bursts

The study raised `tcp_tso_rtt_log` for the whole machine and cut writes small after losses, which stalled 2.2% behind a policer. We did not build that.
A connection now starts with Reno, which has no timer, and changes to BBR at its first loss or backlog. That needs no setting. In one run each, a segment took 175 µs against the probe's 154, and `policed-phones` stalled 0.01%.
`phones.toml` without loss stalled 0.015% at 250 ms, and not at all at 500 ms.

A connection that has lost one packet costs what it did before, for good. At 500 ms and more, Reno's window shrinks between segments, so a picture may take a further round trip.
