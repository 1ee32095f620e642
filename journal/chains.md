# Boundaries every 250 ms, with chains

## The problem

A tap took 0.80 s to show at p99: one segment of 500 ms and the player's 300 ms. No tuning could lower that.
Segments of 250 ms give 0.55 s, but each starts with a keyframe, so [the same picture took 35 to 47% more bits](segment-duration.md).

So a layout now has a second form, its chain, with a keyframe every 2 s. Joins and switches land on plain segments, and the edge then moves the viewer to the chain.

## Side by side

One program played all three forms, once each and at the same time on four cores, over loopback. Media was synthetic, with `mix_cpu_ms` 0.2. No promise broke.

| | 500 ms | Plain 250 ms | Chained 250 ms |
|---|---|---|---|
| `peak.toml`, thin, 4,000 viewers: tap to display p99, s | 0.80 | 0.55 | 0.55 |
| Camera to screen p99, s | 1.49 | 0.98 | 0.99 |
| `mixed_per_watched` | 1.005 | 1.004 | 1.004 |
| Viewers a core | 7,234 | 5,480 | 5,416 |
| Full bitrates, 800 viewers: viewers a core | 2,016 | 1,743 | 1,765 |
| `peak-faults.toml`, 2,400 viewers: p99 of the taps that a fault hit, s | 1.50 | 0.88, but the generator fell behind | 0.76 |
| Its stalls, % | 0.48 | 0.68, likewise | 0.51 |
| Bits at equal PSNR, from really encoded footage | 1 | 1.46 | 0.74 |

The 1.46 is from the clips that the encoder was tuned on. The 0.74 is a first run of `bench/run video` on other footage, before a keyframe's neighbours were limited.
Thin media pays for each send, so it loses a quarter of its viewers a core. Chains add about 1% to that. Full bitrates lose 12% in this small run, where 10% was the aim.

H.264 chains came out at 135% of a plain segment's budget for a group's first, and for the rest at 55% in crowds and 73% elsewhere. Synthetic chains take 135% and the peak's mean, 59%.

## Decisions

Only the chosen options were built. The others lost on paper.

| Question | Options | Chosen, and why |
|---|---|---|
| What does a mixer do that lacks the open chain, as after another's death? | Mix the group again from its start. Refuse, so that edges subscribe to the plain form. Send plain segments on the chain's stream | The last. Catching up takes 4.5 segments on average for each rendition, just when mixers are short. A refusal adds a round trip and a second failover |
| How is a chain admitted? | As a rendition of its own. Together with its plain form | Together. Otherwise a full mixer would refuse a tap to a layout that it is mixing, and refused chains would ask every mixer again in each group. The chain gives way when both forms do not fit |
| When does the edge ask for the chain? | When the viewer has been sent a group's last segment. When that segment reaches the edge | When it reaches the edge. A viewer can be a period behind or more, and the next plain segment would then be mixed in vain |
| Which battles have chains? | A setting. All with segments under 500 ms | The rule. `media` is nested in released messages, so it cannot gain a field |

## What went wrong

- **A resume started on plain segments.** That seemed harmless. But when five edges stalled for 0.6 s in turn, mixers got about 150 requests, against 17 without chains, and had to mix those layouts twice. A Join now names the chain that its viewer was on, which left about 28.
- **A run that waited for its chain fetched no plain segment.** A viewer who was a second behind after a switch then got a bridge. 3 of 240 seeds showed it, and none after the fix.
- **Each form looked for its own upstream.** With only one mixer of three in reach of the stage, a picture paused for 2.7 s. A form now starts where its twin is served.
- **The budgets were 150% for the keyframe and 92% for the rest.** The bitrate cap allows 2.15 plain segments at once, and a delay on a long path delivers two together. The keyframe's neighbours now have 60%.
- **A bound of four chunks was a bound in time.** At 250 ms, an edge that had lost the stage answered `superseded` after 1 s. Hosts took that for life and never left. The bound is now 2 s of chunks.
- **The golden segment followed the default length,** so the new default made every mixer decline H.264.

## Open

- Two stories of `LateUpstreams` miss limits that were set for 500 ms when they are played with `DUELCAST_SEGMENT_MS=250`, with or without chains. Stalled edges cause 16 to 33 requests to mixers where 10 are allowed.
  And a battle is mostly not back on its first mixer 5 s after that reaches the stage again, for a reason that was not found.
- [Two stories of slow mixers miss too](fault-checks.md#stories-at-250-ms). The simulator's stories about shedding, full links and counts of segments are played only at 500 ms.
- At 250 ms, a synthetic bridge on the lowest rung is 1.4 times as large as an H.264 one, so load runs overstate the way back to live.
- A segment's frames share its duration evenly. At 30 frames a second they last 36 and 31 ms in turns.
- In one whole `bench/run switching` on three cores, eight of nine load runs passed. In the one with faults the generator fell behind, so its 1.25 s for hit taps does not count.
