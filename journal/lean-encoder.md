# An H.264 encoder of our own

## The problem

With real video, mixing was three quarters of the peak's cores, and x264 was three quarters of mixing. Nearly all renditions have a handful of viewers, so their CPU matters and their bits hardly do.
x264 has no hot spot. Its faster settings gained at most 1.5 times, for 1.7 times the bits, and openh264 gained 1.1 times.

A library cannot know three things that a mixer does. All layouts show the same few hosts. What is drawn changes only between segments. And all layouts of a size have the same panel.
A prototype that used this took 0.3 of the CPU. It had B-frames, which we dropped because no phone's decoder could be tried.

## What was built

`src/common/media/h264/lean/` plans in ordinary C++, and its `core/` does the work on pixels and bits.

- A host's motion is searched once, on its halved pictures. The fraction of a pixel comes from a least-squares fit, not from trying places. Each layout refines its vectors by the same fit.
- Half pixels are computed for the vectors that are tried, about 2.2 for a macroblock. The prototype made three whole planes of them for each frame. The two were not timed against each other.
- A vector holds the rows y and y + 8 of a macroblock. One instruction then gives the errors of all four quarters, and almost nothing crosses between a vector's halves.
- The core is compiled twice, and SIMDe stands in for AVX2 in the second build. So there is one source, and the bytes are the same. That build is 12 to 15 times slower, which is about three times x264's CPU.
- The standard's text was not at hand. The CABAC tables' numbers were read from x264's library, and two independent decoders confirm them. No code was taken.

## What each choice gained

We tuned on 14 layouts of one second, made from seven clips. The figures are the hosts' luma PSNR at equal bits, against x264 as 0.8.0 set it up, with its freezing of frames turned off.
Each row takes one thing away from an encoder that scored +0.88 dB at 250 ms, +0.61 dB at 500 ms and +1.33 dB in chains.

| Without | 250 ms | 500 ms | Chains |
|---|---|---|---|
| 4x4 blocks for what is drawn | -1.48 | -0.75 | -0.83 |
| Refining vectors by the fit | -0.25 | -0.32 | -0.67 |
| The shared motion | -0.33 | -0.18 | -0.26, and -1.4 in the worst layout |
| Dropping blocks whose levels do not pay for their bits | -0.28 | -0.10 | -0.18 |
| A quantiser that rises towards the end of a plain segment | -0.16 | -0.03 | |
| Trying the neighbours' vectors | -0.06 | -0.05 | -0.07 |
| Coding two intra modes side by side, and keeping the better | -0.06 | -0.06 | -0.05 |
| Finer quantisers for every fourth frame | +0.02 | -0.03 | -0.01. Removed |

**The panel is a third of the bytes at 250 ms,** so one step of its quantiser moves the hosts by 0.3 to 0.5 dB. Turning the deblocking filter off in its slice made it 0.5 to 0.7 dB sharper, for no bits.
Rounding its levels up more readily gave 0.9 dB more. That paid for one coarser step. Now the hosts are 0.7 dB better than with x264 at 250 ms and 0.5 dB at 500 ms, and the panel is 1 dB better. Its worst layout is 1.2 dB worse.

The machine was busy, so rivals ran at the same time on one core.

| Change | CPU saved |
|---|---|
| Fetching the next row's pixels ahead | 9% of a whole battle |
| Fetching along the row instead | 1% to 4% more |
| The panel drawn once for each size | 3% of a whole battle |
| Comparing eight intra modes in one vector | 3% of the encoder |
| No branch between a level's two flags | 1.5% of the encoder |
| A shorter chain of steps in the arithmetic coder | Under 1% |
| Walking whole pixels in the shared search only where the fit is poor | About 15% of that search |

A macroblock takes about 650 to 1,000 cycles in other frames than keyframes, where x264 takes 4,400 and a rough floor is 200. In a keyframe it takes about 5,000, against 14,800 and 1,800.
No hot spot is left. Interpolation, the arithmetic coder and intra prediction have about a fifth, a fifth and a tenth of the encoder's time.

Two runs of `bench/run video`, on footage that we had not tuned to, came before and after the change to the panel. `peak_cores_ratio` was 2.55 and 2.72, and `ffmpeg_cpu_ratio` 7.1 and 6.3. The mean gain was 0.01 and 0.11 dB, and the worst loss 0.69 and 0.47 dB.
Decoding the hosts is a third of the cores that are left.

## What failed

- **Remembering each macroblock's last error,** to skip it while that does not grow. We expected most of the speed from this. Once both were tuned, plain thresholds scored the same, so it went.
- **Higher thresholds.** All together they saved 5% of the encoder, and cost 0.2 dB.
- **Trying all nine intra modes in full** lost 0.1 to 0.4 dB, because the estimate of bits ignores how large levels are. With that mended, it gained nothing over trying two. Nor did rounding by frequency.
- **Leaving the rest of a frame as it was** when the bytes ran out. A scene whose colours change, which the forecast cannot see, froze its last frames. Now a segment that does not fit starts over with a coarser keyframe. None of 160 segments of real footage needed that.
- **Judging text by its error.** At a coarse quantiser, a changed digit may be under the threshold, and the bar would show a wrong count. So chains compare fingerprints. This was reasoned, not seen.
- **The first prefetches gained nothing,** and we took that for the truth. GCC had removed them, as a function that only prefetches counts as pure.
- GCC 12 also ignored a member's default value inside a constant table, and one pixel in some blocks was wrong. The comparison with decoders found it at once.

## What was checked

FFmpeg and openh264 gave exactly the encoder's own pictures on random scenes, 60 at each size, and on black and white noise at every quantiser. Chromium 156 and Firefox 153 each played 20 s that passed between chains, plain segments, both encoders and all eight sizes, with no stall and no dropped frame.
A model looked at decoded pictures of each size, and saw no flaw that x264's lacked at the two sizes that it compared. At 288x512, plain segments of 250 ms are blocky with both.

Not tried: phones, hardware decoders, Safari, ARM, footage from real selfie cameras, and moving pictures judged by eye. The transforms keep 16 bits, as x264's do, and [rare blocks overflowed them](bugs/lean-transform-overflows.md).
