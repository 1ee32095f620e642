# Real video as a function of the cut

**Problem.** Any mixer must make the same bytes for a segment, under a hard cap, with no state from earlier segments.
An earlier prototype showed that a fresh x264 for each segment can do this, at 62 ms of CPU for 360x640. The targets were
50 ms, and half the CPU of eight ffmpeg pipelines for a battle's eight busiest layouts.

All times are CPU for one 500 ms segment, on a shared 32-core Xeon VM with a load average of 40 to 60. The footage is
generated, and judgements of picture quality are model-made, from decoded frames.

## Rate control: x264's VBV lost

I began with the prototype's settings: CRF 23, with half of the bytes in the VBV buffer and half flowing in. The cap
held, but the keyframes were bad. A fresh encoder has no history to predict from, so it spent the bits on the first rows.
The second row of the vote bar was smeared, and on busy footage the names were unreadable, twice a second.

| Tried | Outcome | Bytes of three test segments at 360x640 (cap 35,625) |
|---|---|---|
| VBV | Smeared text | 24,879; 27,772; 27,228 |
| VBV, weaker adaptive quantisation, finer panel | Slightly better. My guess that adaptive quantisation was the cause was wrong | 26,502; 28,921; 28,104 |
| One quantiser for each frame, chosen by `RateControl` | Sharp text in every size | 18,158; 22,371; 21,086 |

The last was chosen. It encodes a keyframe again if it is too large, which on the benchmark's footage happens once in
every segment. That footage fills 95% of the cap, with no repeated frames in the four layouts that I counted. The ladder
of fallbacks remains as the guarantee.

## CPU

| Change | Mixing 360x640, without decoding | Ratio to ffmpeg |
|---|---|---|
| First version | 62 ms | 2.31 |
| Halve each picture just after decoding it, and keep freed memory in the process | 45 ms | 2.48 |

I expected the encoder's options to matter most. They gave little: from 58.5 ms, no weighted prediction, no
psychovisual tuning or no partitions saved nothing, constant-QP mode saved 4 ms but cannot sharpen the panel, and `subme 0`
saved 7 ms for 1.4 dB. The profile showed 18% in the kernel, faulting in fresh pages, and a halving step that waited for memory.

Decoding four 720x1280 hosts takes about 130 ms, which the prototype never measured. So a battle with one 360x640 layout
costs 175 ms, and the gain over ffmpeg comes almost wholly from decoding once.

## Scaling

libyuv's scaler differs between CPUs at most ratios, and its plain C is slow. Ours halves with a 2x2 mean, then blends
rows, transposes, and blends rows again. Each step has one exact answer, so it can use libyuv's SIMD at any ratio.

## A damaged chunk can decode without an error

I assumed that refusing every chunk with a decoder error was enough. Of 9,000 single flipped bits in three small streams,
3,848 decoded with no error, and 3 of those gave other pixels in FFmpeg's C code than in its SIMD code. The cause appears
to be overflow in the inverse transform: a stream with its coefficients scaled up 16 times shows the same split. On that
stream SSE2, SSSE3, AVX, AVX2 and AVX-512 all agree.

Decoding in C everywhere would cost twice the CPU (0.93 s against 0.48 s for 8 s of one host). Instead the start-up check
decodes the overflowing stream, and a mixer that differs declines H.264. That probably excludes ARM. One probe is evidence
and not proof that all x86-64 paths agree on every invalid stream.

## Text

Unifont is built in, since a system's fonts differ between machines. Its glyphs lie on a 16-dot grid, so there is no
hinting or rounding to vary. It looks plain, and does no shaping beyond Arabic joining.

A bar must only grow, so it cannot show a share of the total. It is logarithmic in the host's own points, which makes
close scores look alike. The number beside it tells them apart.

## The price of one binary

Linking FFmpeg brings the program to about 155 shared libraries. It starts in 34 ms, and an idle node has 36 MB resident,
of which under 6 MB is private and dirty.

## Synthetic segments that cannot fit

At 10 kbit/s and durations such as 260 ms, six hosts with long counts do not fit in the segments that have an extra frame.
Such a segment leaves out frames, since the cap is a promise and the frame count is not.
