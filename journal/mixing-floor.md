# How near scaling and encoding are to their floor

## The problem

A study put scaling and encoding at 28,300 cores of the peak, and their floor at 5,700. Once hosts' video passes through, they are half of what video costs.

A probe mixed ten chained layouts of four hosts at the lean effort, from streams with OBS's settings. We tuned on six clips. The machine was shared, so rivals ran at the same time on one core, or in turn in one process, which agrees to about 2%.

| Part, by perf | Share of 0.44 cores |
|---|---|
| Deciding and predicting macroblocks, of which interpolation is a third | 37% |
| The arithmetic coder | 14% |
| Intra blocks, transforms and deblocking | 17% |
| Scaling | 11% |
| Text, copies, the muxer, the allocator and the kernel | 21% |

## The roofline

The layouts have 421,000 moving macroblocks a second. Two thirds are skipped, each tries 2.1 vectors, and each takes 14 bits. By a count from the source that is about 1,700 instructions a macroblock, 500 of them for interpolation and 450 for the coder.
A thread here issued 3.2 vector instructions a cycle at 3.4 GHz, so **these algorithms need at least 0.07 cores, and took 0.17 to 0.27.** The study's floor of 200 cycles would need an encoder that neither searches nor codes so many bits.

Memory is not the limit, nor is the width of the vectors: see below. On this machine a load waited for the address of every earlier store, 29 cycles in a test where 4 would do, as with speculative store bypass turned off. A wrong branch cost 25 cycles.
That may be what remains, and would also explain FFmpeg's 57 cycles for each bit that it decodes. The machine has no counters to show it. For scale, the lean encoder takes about half of FFmpeg's time to *decode* a macroblock.

## What each change gained

On four clips that we had not tuned to, in two to four runs. Only the last changes any byte.

| Change | Before, in cores | Gain |
|---|---|---|
| Names, crowns and corners are made once, painting has SIMD, and nothing is drawn that a picture covers | 0.34 for the layouts | 6 to 7% |
| The scaler with AVX-512 | 0.315 | 1 to 3% |
| Halving in one loop that fetches ahead. libyuv finished each row without SIMD | 0.053 for the mixer's shared work | 22 to 27% |
| [No copies out of the sandbox](decoding-streams.md#pictures-stay-in-the-sandboxs-memory) | 0.64 for decoding | 7 to 9% |
| [Brisk encoding](#brisk-encoding) | 0.26 for the layouts | 17%, for 0.4 dB |

Start codes are now sought 16 places at a time, which by perf took them from 0.007 cores to 0.002.

## Brisk encoding

With the changes that keep the bytes, the peak still took about 0.64 of 0.10.0's cores, and the target was 0.6. Passing a host's video had gained 0.6 dB in the study and 2.1 dB in `bench/run feeds`, so some of that was spent.
Every other frame is *disposable*: nothing refers to it, so the encoder neither decodes nor deblocks it, and looks at its colours only where its luma has levels. Its quantiser is four steps coarser, and the others' one finer. A frame with a new scene is never such a one.

| Means of three sets of clips | CPU of the layouts | Loss at equal bits |
|---|---|---|
| Disposable frames alone, on two sets | 0.95 | 0.0 dB |
| Fewer vectors and higher thresholds alone | 0.89 | 0.38 dB |
| The same, further | 0.85 | 0.69 dB |
| Both | 0.86 | 0.18 dB |
| **Both, further** | 0.83 | 0.30 dB |
| Both, and fewer levels | 0.82 | 0.44 dB |
| Both, as far as we went | 0.80 | 0.66 dB |

We had first put disposable frames aside, as they gain little alone. But an error in one is not inherited, so they make the thresholds cheap. Chroma gains 0.15 dB on these clips, and nothing on the others.
It applies only while most of a cut's hosts send streams, so that no battle of lone chunks looks worse than before. A browser's stream gains less than OBS's, and its layouts were not measured.
FFmpeg and openh264 decode such frames alike. They are H.264's commonest temporal layer, but no phone has been tried.

**On a busy machine the target was missed.** One round of `bench/run feeds` on four busy cores gave 0.645 of 0.10.0's cores for the peak, 0.60 for the tail, and 1.4 dB more for the median layout. The worst layout lost 0.44 dB.
Before any of these changes it gave 0.67, 0.60 and 2.1 dB, which is less gain than the probe promised. The rivals run minutes apart there, and the decoders' ratio moved by 17% between the two rounds, though nothing had changed in them. So it needs a quiet machine.
[There](passing-through.md#the-result) the same code took 0.52 to 0.58, which meets the target. In a profile of a mixer and its decoders on the busy machine, FFmpeg's decoding had 53%, the lean encoder 27% and scaling 7%, and no function of ours over 9%.

## What failed

[`mixing-floor-bands.patch`](mixing-floor-bands.patch) has the first, and [`mixing-floor-encoder.patch`](mixing-floor-encoder.patch) the next three, with their switches. Both apply to 0c1ad0cd. Losses are of the median layout at equal bits, on two sets of clips.

| Idea | CPU of the layouts | Loss |
|---|---|---|
| Scaling one row of macroblocks at a time, while the encoder fetches the next row's sources. We expected 10%, since the scaler waits for memory | -1% and +3% | None |
| Every other frame disposable, and nothing else. We expected 20% | -2% and -9% | 0.0 dB, with 1 to 3% more bits |
| The same with no look at the pixels in those frames, as a bound | -9% and -15% | 8 to 10 dB |
| The core built for AVX-512, and with 512-bit interpolation | -4% to +3% | None |
| No neighbours' vectors | -1 to -3% | 0.08 dB |
| Refining only larger errors | -4 to -6% | 0.09 to 0.18 dB |
| No deblocking | -3% | 0.26 to 0.46 dB |

The bound taught most: **the work follows the bits, not the frames.** What a disposable frame leaves undone, the next one does. So a layout with one viewer gets much cheaper only with fewer bits or fewer pixels, and either is a worse picture.
That stays the operator's choice, with `viewers_for_540p` and `viewers_for_720p`.

Not tried: mixing once what two layouts show alike, such as `leader` and the leader's seat. By the scenario's tastes that is 1 to 2% of renditions.

## Figures on the thinnest rungs

At 100 kbit/s, a 720p segment has 2,900 bytes, and six figures of 12 digits took 1,690 of them beside 900 for the rest of a keyframe. The lean encoder was smaller only at quantisers that are too coarse to read.
Digits of 3x5 dots, with each dot one 4x4 block of the encoder's grid, take 760 bytes, and can be read at any quantiser. They belong to codec version 7.
