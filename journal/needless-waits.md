# Needless waits

## The problem

A study traced the 1.8 s from camera to screen. A chunk waited 268 ms for its cut on average, and a segment 251 ms at the edge, since hosts and viewers each kept the phase in which they had begun.
After a cold join, a viewer could stay a whole segment behind for good. With both waits taken out, `peak.toml` at 0.0003 had a p99 of 0.93 s at 250 ms, in one run of a first version with smaller margins. The two were not timed apart.

## Hosts in step

The shard's leader knows how long each chunk will wait. It takes off room for the feed's jitter, and the rest goes to the host as `spare_ms`. The rule is thus in one place, and clients only obey.
A host's move and its jitter look alike at first. They are told apart by what follows: jitter comes later and then sooner again.

Simulated pairs of hosts, 20 for 60 s with each uplink, had so many held pictures. The first figure is of those that heed the advice.

| Margin, and more while only n chunks are known | Up to 40 ms late | 120 ms | 300 ms | 100 ms in 1 of 3 | 100 ms in 1 of 30 | 220 ms in 1 of 30 |
|---|---|---|---|---|---|---|
| 50 + 400 / n ms | 0, 0 | 6, 6 | 41, 43 | 5, 5 | **12, 7** | 35, 48 |
| 100 + 200 / n ms | | | **56, 42** | 5, 7 | 11, 11 | **33, 31** |
| 100 + 400 / n ms (chosen) | 3, 3 | 3, 3 | 28, 30 | 1, 1 | 9, 9 | 65, 86 |

In the first two rows the hosts of a pair began in different phases, so those are noisy. No margin covers a feed's first delay if that is longer. It costs one held picture, and the feed then keeps the room.

To end chunks later, a host must leave something out. Live senders and the browser shorten pauses, or else play 0.2 or 0.26% fast. A host whose sound never pauses therefore takes up to a minute to get in step.

## Segments at the edge

Every 2 s a run looks at the least that a segment has waited for its slot. It then brings the slot forward by 4% of a period at a time, which a player follows.

| The time over which a crowd's sends are spread | Result |
|---|---|
| Twice the battle's share of the edge's load | Five simulated tests failed. A crowd bunched while its edge was idle, and stalled when that turned slow |
| Twice its share of the edge's runs, or nothing below 250 runs | One failed: the first viewers stayed bunched, and a slow edge shed 306 where 200 are allowed |
| The same, as if the edge had at least 512 runs (chosen) | All pass |

So a battle that has half of an edge gains nothing here.

## The tapped host at once

The web player cuts the tapped layout from the playing picture. Two first versions were wrong:

- The video's clock can be several frames from its picture, so the new layout was cut up as the old one for a moment. Pixels and layout now come from one `VideoFrame`.
- Without a GPU, Chromium converts the whole frame for each part that is drawn of it. That took 0.11 s from the touch at worst, and stalled the video: taps showed after up to 1.8 s. With one copy a frame, it is 0.076 and 0.57 s.

## A rise that did not recur

On thin `peak.toml` at 0.01, camera to screen rose from 1.03 to 1.05 s to 1.08 to 1.12 s by cc6013fc. The later runs shared the machine with a full-media run, on other cores.

- The first guess was the first chunk's margin of 100 ms. It is wrong: only ingest nodes, the demo and the host's page have that, and the generator's hosts do not.
- The second was `Transit::apart_at`, a new wait before each picture. The program ran with and without it at once, at 0.0005 on four cores that CI shared:

| | p99, s |
|---|---|
| With | 1.139, 1.057, 1.032, 1.024. In the second, the generator fell behind |
| Without | 1.065, 1.032, 1.122, 1.036 |

Each won twice, and one program's runs differ by more than the rise. So it may be noise. Runs of both commits in turn on a quiet machine would tell.

With all 32 cores to itself, 8c1c0a9a gave 1.016 to 1.024 s, and 12bca831 gave 1.032 to 1.040 s, with no change aimed at it. So the rise probably came from sharing the machine.

### Where the second goes

The generator noted the parts of one picture in 128. That run had only 18 cores and so too few edges, and kept starting again without seating all its viewers. It shows the parts, and is no figure of the whole.

| Wait, ms | Median | p99 | Median in the slowest 1% |
|---|---|---|---|
| A chunk's first frame to its cut, of which 250 is filming | 430 | 552 | 608 |
| The cut to its first viewer | 29 | 55 | 28 |
| The cut to this viewer | 87 | 240 | 155 |
| The player's buffer | 297 | 310 | 297 |
| All | 807 | 1,005 | 1,043 |

One host with a jittery uplink, in the second largest battle, had 39% of the slowest 1%. Battles in their first 10 s had 47%, since their hosts are not in step yet.

### Three trials, none kept

Each ran three times, in turn, at 0.01 on 32 cores. The VM's host was crowded at times.

| Variant | Median, s | p99, s |
|---|---|---|
| Unchanged | 0.799, 0.803, 0.795 | 1.024, 1.016, 1.020 |
| A: a new feed gets no advice until that exceeds the margin that is still withheld | 0.799, 0.803, 0.791 | 1.032, 1.036, 1.044 |
| A, and chunks are copied without the beat | 0.786 in all | 1.040, 1.016, 1.008 |
| A, and a run aims its slot 20 ms sooner | 0.786, 0.782, 0.774 | 1.049, 1.032, 1.016 |

A was a wrong guess. A host heeds no advice for 2 s after a move, so one larger move seemed better than an early small one. It made the p99 worse, and a simulated host with lost packets was held 59 times against its twin's 53.
The other two each take 10 to 20 ms off the median. Neither lowers the p99 by more than its noise, and the beat saves 12% of the packets.
