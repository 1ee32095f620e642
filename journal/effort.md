# Effort follows the audience

**Problem.** With real video, mixing was three quarters of the peak's fleet. Every rendition got the same x264, whether it had one viewer or a million. At 250 ms the rate control also froze frames, in hosts' chunks too.

## Rate control

The old control let a keyframe take up to 82% of a short segment, and repeated the last picture once the rest ran low. The new one plans the whole run before each frame, and repeats nothing.
A segment that overflows is made again. Only one that does not fit at the coarsest quantiser becomes a still.

We tuned on ten layouts of seven sample clips, judged against the cameras. Bits are the share of the rung, with sound. Twice the bits gave about 4.6 dB.

| Form | Bits | dB | Cores |
|---|---|---|---|
| Version 4, 500 ms | 0.90 | 36.47 | 0.77 |
| Version 4, 250 ms | 0.89 | 30.91 | 0.93 |
| Version 5, 500 ms | 0.89 | 36.53 | 0.64 |
| Version 5, plain 250 ms | 0.90 | 33.96 | 0.90 |
| Chain, standard | 0.77 | 36.38 | 0.59 |
| Chain, high | 0.62 | 36.50 | 1.45 |

| Tried on high chains | dB at equal bits | Verdict |
|---|---|---|
| Every fourth frame finer | -0.02 | Removed. We had expected a clear gain |
| Steeper steps between frames | -0.1 to -0.2 | No |
| Three reference frames | +0.02 | No |
| `subme` 5 in place of 7 | -0.31 | No |
| `subme` 9 and full trellis | +0.20, at 1.5 times the CPU | No: a large segment would take most of its period |
| Hosts' chunks in CAVLC | -0.48, for about a fifth less decoding | No |

Later the two segments beside a keyframe were capped at 60% of a plain one. Aiming at a share of each segment's own room then cost high chains 0.6 dB. Aiming at a share of a plain segment's costs 0.1, and 0.4 at the standard effort.
At 200 kbit/s those two became stills where the others moved. They had 3,370 bytes, and these are the bytes of the one after sudden noise:

| Tried | Lean | Standard |
|---|---|---|
| Going on with the chain | 3,549 | 3,594 |
| The same, with no limit on how fast the quantiser rises | | 3,594 |
| A new keyframe, at the coarsest quantiser | 3,981 | 4,248 |
| **With the hosts blurred to a quarter** | 3,165 | 3,797 |
| Blurred to a 16th | 3,552 | 3,919 |
| A moving mosaic of 16 pixels | 4,407 | 3,654 |
| **Of 32** | 3,413 | 2,979 |
| Of 64 | 2,720 | 2,242 |

A chain now tries the two in bold before a still. One that was not moving skips them, so a rung that is always too thin keeps its sharper stills.

Frames share their segment evenly, so at 250 ms they last 36 or 31 ms. A grid of 33 ms would have taken the segments off their boundaries. ffmpeg needs `-enc_time_base -1` to write every frame again without complaint.

## Who decides

Mixers know each rendition's viewers already, and their own room. So a mixer sends the stage its *wishes* when they change, and the leader logs the result. Kept cuts carry it, so every mixer makes the same bytes.

- Counts from the edges lost on paper: a new flow for each layout, and blind to a mixer that is full.
- A rendition is admitted at the usual effort, and the high one comes out of spare room. So it keeps no viewer out, and a short fleet sends more bits.
- A silent mixer's wishes do not count, since its heir may have less room.
- A battle's first cut has the standard effort, as it is made with the battle.

## Feeds

One draw of `bench/run video`, with the same footage and battles in each row:

| Hosts send | `peak_cores_ratio` | With limits | `bits_ratio` |
|---|---|---|---|
| Always 720p | 2.35 | 2.84 | 0.705 |
| **What their largest tile needs, either way up** | 2.63 | 3.41 | 0.730 |
| What it needs, given their picture's shape | 2.68 | 3.55 | 0.739 |
| The same, and 1.8 Mbit/s at 540p | 2.86, on a baseline that ran 5% slower | 3.75 | 0.739 |

The last two save 3% and 4% of the cores, and parse every chunk once more. The third is in the history, and was taken out.

## The result

Three runs on fresh footage, at once on three cores of a busy machine:

| Key | Runs |
|---|---|
| `peak_cores_ratio` | 2.55, 2.62, 2.68 |
| `peak_cores` | 26,800, 32,300, 29,100 |
| `limited_cores_ratio`, for 3.8% of the viewers | 3.64, 3.74, 3.65 |
| `bits_ratio` | 0.70, 0.75, 0.73 |
| `peak_loss_db`, at 0.67 to 0.69 of the bits | 0.24, 0.44, 0.33 |
| `lean_mean_loss_db` | -0.21, -0.08, -0.16 |
| `lean_worst_loss_db` | 0.24, 0.49, 0.58 |
| `ffmpeg_cpu_ratio` | 7.9, 7.5, 7.0 |

With x264 in the [lean encoder's](lean-encoder.md) place, an earlier run gave 1.09 for the cores and 0.74 for the bits. Decoding is a third of what is left.
The footage is photographs in made-up motion. No real selfie video was at hand.

Three later runs, after the fixes to chains' pictures, gave 2.74, 2.60 and 2.76 for the cores, and 3.95, 3.81 and 3.84 with limits. The lean encoder's worst loss was 1.26, 0.47 and 0.66 dB.

The baseline is version 4 in today's program. To check that, one small program was linked with 0.8.0's libraries and with today's, and mixed the same eight layouts of four hosts.
The bytes were the same. In turns, a cut took 494, 438 and 454 ms with 0.8.0, and 498, 406 and 480 ms today. We had expected the vector scaler to show, but it is lost in that noise.
