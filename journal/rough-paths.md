# Rough paths

## The problem

The edge had been tuned on one emulated path. The load generator now has policers, queue lengths, jitter, bursts of loss, a proxy, dips and handovers, and they showed two faults:

- BBR does not heed loss. Behind a policer or a short queue it sent each picture as a burst, and lost much of it.
- The speed limit of a restart stayed on the socket when the restarts ended. After a dip, the edge measured that limit as the path's speed.

## The choice

The limit is decided anew for each picture, as a least time for its sending. Heavy losses lengthen that time, up to 0.7 of a period, and it wears off in 35 s at most.
A picture that took only about that long says nothing against a higher rung. The restarts stay, since stock BBR failed at 200 ms. `SizeChoice` alone chooses a viewer's size.

## Options, in the order tried

Every run is listed. Each had 200 viewers for 60 s, mostly four side by side, on a shared machine of 32 cores with a load average of 14 to 63. A cell has tap to display p99
in seconds, and then the stall share. The short queue is `policed-phones.toml` with a link ratio of 3, a queue of 30 ms and no policer. Direct is `rough-phones.toml` without its proxy.

| Option | `policed-phones` | Short queue | Direct | `weak-phones` | `phones` |
|---|---|---|---|---|---|
| 0. The edge before | 1.76, 22.7% | 1.61, 6.1% | 1.55, 0.7% | 1.66, 1.64, 1.93, 1.74, 1.78; 1.3 to 1.7% | 1.59, 1.28, 1.36, 1.57, 1.57; 0.5 to 0.6% |
| 1. Stock BBR, slowed by twice the loss share | 1.26, 0.1% | 1.22, 0.2% | 1.73, 0.9%, `bitrate` once | Infinite, 2.1%, `switch` once | |
| 2. With a restart for a step up | | | 1.32, 1.0%, `bitrate` 3 times | 2.24, 2.0%, `switch` once | |
| 3. With all the restarts | | | 1.56, 1.0%, `bar_fresh` twice | 1.69, 1.9% | |
| 4. The same, slowed by once the loss share | 1.31, 0.9% | 1.06, 0.1% | 1.80, 1.0%, `bitrate` 5 times | 1.81, 1.8% | |
| 5. As 4, with no restart while slowed | 1.31, 1.5% | 1.21, 0.5% | 1.50, 0.8% | 1.93, 1.8% | |
| 6. As 4, with the limit for a picture that follows another | 1.32, 0.9% | | 1.48, 0.8% | 1.71, 1.70, 1.64; 1.4% | 1.58, 1.46, 1.58; 0.6% |
| 7. As 6, with the limit for a restart | 1.31, 0.9%; with TLS 1.39, 1.1% | 1.08, 0.4% | 1.41, 0.7% | 1.95, 1.85, 2.03, 1.74; 1.3 to 1.5% | 1.57, 1.29, 1.41; 0.6 to 0.7% |
| 8. As 7, with the limit left alone in a repair (chosen) | 1.23, 0.9% | | | 1.62, 1.64; 1.3% | 1.58, 1.58, 1.38, 1.58; 0.5 to 0.6% |

`phones.toml` is over its 1.44 s in three of five runs before, and three of four afterwards. Where we looked, the storm's slowest tap took about 1.58 s. Its cause is not known.
A few hundred taps cannot tell these options apart, so some were also run with six times the switches:

| Option | 80 ms | 200 ms |
|---|---|---|
| 0 | 1.38 | 1.72, 1.65 |
| 6 | 1.34 | 1.79, and `bitrate` broken 6 times |
| 7 | 1.38 | 1.71 with `bitrate` broken 6 times, and 1.63 |
| 8 | 1.35 | 1.61, and 1.65 with `switch` broken once |

Option 8 answers those breaks of `bitrate` by a guess that no trace has confirmed. The break of `switch` is not explained.

For dips, all viewers had a link of 16 times their bitrate, which fell to 0.67 times for 15 s.

| Run | Option 0 | Option 7 |
|---|---|---|
| A dip, behind a queue of 3 s | `auto_bitrate_share` 0.86, `bitrate` broken 174 times | 0.99, and 166 times |
| A dip, behind a queue of 100 ms | 0.99, 5.2% stalls | 0.99, 5.5% stalls |
| `rough-phones.toml`: stalls, and breaks of `bar_fresh`, `switch` and `bitrate` | 1.9%, 223, 13, 1,211 | 2.0%, 208, 8, 834. Option 8 had 2.1%, 141, 11, 1,012 |

## A limit that outlived its picture

The auditor once found a viewer bridged 4 s after its link had stopped losing packets. Our first guess was that the edge had waited too long for a tap's layout, but the late
picture had been due before the tap. The viewer had stepped up from pictures of 2,375 bytes to 9,500. The first large one came on time, and the second 1.15 s later, which is
9,500 bytes at the small ones' limit. Linux lowers its pace as soon as the limit falls, but raises it only with an acknowledgement, and small pictures got no restart.

Two sockets on loopback showed the same: the picture after a step up took 0.34 s, and under 0.01 s with a restart. So a step up under a limit now restarts BBR at any size.
Side by side, the auditor's `live-lossy` drill failed 3 of 9 runs before, and none of 9 afterwards. It passed 16 more.

## What remained

[Reports from the viewer](viewer-reports.md) have since taken up these points.

- `rough-phones.toml` failed, since the edge could not see a path behind a proxy.
- Stock BBR was best behind the policer, and reports may let the restarts go. Run, outlet, pacer and transit still have about 1,180 lines.
- A dip behind a short queue stalls, and one behind a deep queue breaks `bitrate`. The short queue by itself is over the stall limit of a path without loss.
- The generator's proxy has not been compared with nginx. Chromium on these paths, cubic and a round trip of 600 ms have not been measured.
