# Sound

**Problem.** The product was silent. A segment must be a pure function of one cut, but an audio codec carries state across boundaries, and AAC's last frame needs 43 ms from beyond the segment's end.

## Where the neighbours' samples come from

| Option | Cost | Outcome |
|---|---|---|
| A cut also names the chunks before and after it | The stage keeps and ships each chunk three times, and waits a period for the next one | Not built |
| Delay the sound by 43 ms, and take the lead-in from the last cut | Half of the 80 ms allowed, and a mixer that starts cold needs two cuts | Not built |
| **Each chunk overlaps its neighbours:** 200 ms before, 45 ms after | Half as much sound again on the uplink, about 25 kbit/s, and a host sends 45 ms later | Built. The stage and synthetic battles do not change |

When a chunk is late, skipped or muted, the overlap does not match. AAC's windows then fade over 21 ms, which the tests show has no click.

## Codecs

Out is AAC, because HLS players need it and Debian's Opus encoder gives other bytes on other CPUs. In is Opus, the only one that Chromium on Linux encodes. PCM would have been surely repeatable, at 768 kbit/s.
Opus is decoded by libopus, and not by FFmpeg's own decoder, which has code for each kind of SIMD.

Both still use floats. Over 1,280 segments of speech and of speech with a chord and drums, the bytes were the same with glibc's AVX and FMA routines masked. They are also the same with FFmpeg's SIMD off,
and the golden segment now has sound. Only one CPU model was tried.

Signal to noise in dB, from the host's samples to the viewer's, with 500 ms segments. The speech is a quiet recording that every codec scores low on.

| Input | Lowest rung | Away from boundaries | Within 40 ms of one | One continuous AAC encoder, with no Opus before it |
|---|---|---|---|---|
| Speech | 300 kbit/s | 8.4 | 8.4 | 10.9 |
| Speech, chord and drums | 300 kbit/s | 14.6 | 14.2 | 15.4 |
| Speech | 100 kbit/s | 1.6 | 1.4 | 1.5 |
| Speech, chord and drums | 100 kbit/s | 10.6 | 10.2 | 11.0 |

FFmpeg's `twoloop` coder took three to eight times the CPU of `fast`, and scored no better. Decoding one host and encoding take 5.5 ms for each 500 ms, once for all layouts. No segment fell back to half the bitrate.
Nobody has listened to it.

## Picture and sound together

A flash with a beep was read from Chromium's decoded frames and samples. The sound came -4 to 32 ms after the picture from the hosts' page (three runs of five flashes), 14 to 52 ms from an SRT sender (four runs), and 23 to 48 ms over HLS (one run).
That leaves out a real camera's and microphone's own delays.

## The price

Sound takes 55 kbit/s of every rung with its boxes. Together with the new panel, that cost the 300 kbit/s grid about 3.4 dB on the benchmark's textured footage (32.1 to 28.7, one run each, on different random footage).
I guessed that the panel's finer quantiser was to blame. Taking it away gained 0.4 dB and blurred the names, so it stays.

## No new codec version

Pictures are made from chunks, which are only in memory, and nodes of 0.3.0 cannot link to these. So no picture is made by both releases, and the old panel's code could go. Bridges can be, and keep their bytes.

`ffmpeg_cpu_ratio` was 3.05, 3.24 and 2.94, with 3.14 and 3.34 for 0.3.0 in between, on four cores of a half-busy machine. With the machine full and two runs side by side it was
2.29, 2.49, 2.50, 2.58, 2.71 and 3.44, and 0.3.0 gave 2.66, 2.74 and 3.20 at another such time. The ffmpeg side mixes no sound.
