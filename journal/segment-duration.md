# How long a segment is

## The problem

A switch waits for a boundary, so shorter segments switch sooner. But each segment starts on a keyframe, and each costs
every viewer one send. A battle can have 250 to 1000 ms. The question was the default.

## What was measured

`duelcast load scenarios/peak.toml --local --segment-ms N`, at `23ccee1`, once for each length and profile.

```sh
build/duelcast load scenarios/peak.toml --local --scale 0.002 --segment-ms 250
build/duelcast load full.toml --local --scale 0.0005 --edges 14 --segment-ms 250
```

The two commands ran side by side on an otherwise idle 32-core AMD EPYC VM, once for each length, with `mix_cpu_ms = 0.2`.
Thin media had 16,000 viewers and full media 4,000. Waits are p99, in seconds. No promise broke, and no viewer stalled.

| | Thin, 250 ms | 500 ms | 1000 ms | Full, 250 ms | 500 ms | 1000 ms |
|---|---|---|---|---|---|---|
| Tap to display | 0.55 | 0.79 | 1.29 | 0.55 | 0.80 | 1.29 |
| Join | 0.25 | 0.50 | 1.01 | 0.24 | 0.48 | 0.98 |
| Camera to screen | 1.25 | 1.79 | 3.29 | 1.40 | 1.78 | 3.19 |
| Close to the final | 0.82 | 1.31 | 2.28 | 0.80 | 1.25 | 2.23 |
| Edges' CPU, s | 90 | 61 | 41 | 55 | 49 | 40 |
| Stages' CPU, s | 17 | 15 | 13 | 23 | 24 | 23 |
| Viewers for each core | 6,031 | 7,680 | 9,628 | 2,127 | 2,237 | 2,526 |
| The service bar | passed | passed | missed | passed | passed | missed |

- The waits follow the length exactly. Tap to display is one segment plus the player's 300 ms: 0.55, 0.79 and 1.29 s.
- 1000 ms misses the service bar on tap to display, camera to screen and the final, and on thin media on joins too. No
  tuning helps, because the best possible p99 is 1.3 s.
- 250 ms costs a fifth of the viewers for each core on thin media, and a twentieth on full media, where bytes dominate.

With `peak-faults.toml` at scale 0.001 on a shared machine, no promise broke at either end:

| | 250 ms | 1000 ms |
|---|---|---|
| `fault_hit` p99 | 0.83 s | infinite |
| Camera to screen, p99 | 1.32 s | 4.00 s |
| Stall share | 0.0045 | 0.0095 |
| The service bar | passed | missed |

At 1000 ms, noticing a silent edge and then waiting for a boundary can take longer than the 2 s that a switch has, so taps
are refused.

One early run at 250 ms, at a load average of 80 to 106, broke `bitrate` 74 times: three segments were read within
0.16 s. Five later runs did not, four of them on a quiet machine. That build's generator took the time of reading for the time
of arrival. Stopping it six times for 360 ms gave the same message 1,231 times ("1779 bytes came in 0.142 s"). Stopping the edges
gave none, nor did slow or stalling viewers. The run showed no stall or lateness after time 0, so the generator was probably starved
while it connected. It now allows for its own pauses, and the same stops give no break.

## The bitrate price

The synthetic codec fills its budget at any length, so these runs cannot show it. The figures come from an earlier
prototype of the H.264 encoder (x264 veryfast, synthetic footage), and were not measured again. They are kbit/s at a luma
PSNR of 37 dB.

| Content | 250 ms | 500 ms | 1000 ms |
|---|---|---|---|
| 360p, handheld | 878 (+35%) | 652 | 578 (-11%) |
| 360p, on a tripod | 747 (+47%) | 507 | 405 (-20%) |
| 720p, handheld | 2,053 (+46%) | 1,405 | 1,126 (-20%) |

Eight million viewers at 1.2 Mbit/s take 9.6 Tbit/s. The same picture at 250 ms would take 3.4 to 4.5 Tbit/s more, and
at 1000 ms 1.1 to 1.9 less. Hosts' uplinks and the stage's disks would grow in proportion. Edges on full media are limited
by bytes, so their number would too.

## The decision

This held until 0.9.0, when [chains](chains.md) made 250 ms the default.

The default stays at 500 ms. It is the longest of the three that meets the bar, with 0.2 s to spare on the figure that
matters most. 250 ms wins that figure by a quarter of a second, but every viewer pays for it all the time, with 35 to 47% more
bytes or a worse picture, and the average viewer taps once in four minutes.

A platform that values the quarter second more can set `segment_ms` to 250 for a battle. 1000 ms suits only battles
where switching hardly matters.

A wrong guess: halving the length was expected to double the edges' CPU. It rose by 47% on thin media and 13% on full.
