# Decoding hosts' streams

## The problem

Transcoding every RTMP and SRT host would cost more cores at the peak than all mixing: 50,000 against 41,600. A prototype that passed a host's own H.264 through cut ingest to 6,300, and raised the mixers' decoding from 13,800 to 24,500.
But her chunks then depend on earlier ones. Until now a mixer kept nothing from one cut to the next, and that was why any mixer could make any segment.

The prototype also showed what goes wrong. With one decoder for several groups, and unused B-frames skipped, 10 of 4,500 damaged streams gave other pixels on a cold mixer, and 1,705 another verdict.
Its first cold starts fed on themselves, as late cuts came out of order and each restarted the decoder. Two mixers shared a battle of 20 viewers, and both decoded every host.

## A tile carries its past

| Option | Outcome |
|---|---|
| Frames have numbers, and the mixer keeps a store of them for each stream | The prototype. A segment then depends on what the store happens to hold. One of 12 cold starts logged a missing frame, which was never traced |
| The mixer fetches the earlier cuts | No cut shows a chunk that the stage has skipped, and held tiles make the way of unknown length |
| **A tile lists all chunks from its anchor on** | Chosen. The pictures are defined as what a fresh decoder makes of that list, so a segment is still a function of its cuts. Everything else is a cache |

The cache compares chunks, and trusts neither numbers nor a sender's word. A decoder goes on only where the list begins with what it has just decoded. So a wrong link gives damage, and the same damage everywhere.

Sent in full, each cut would be five times as large, and 17 times with a keyframe every 250 frames (computed). That holds for every fetch too, and a battle that is watched through HLS has only fetches.
So both ends remember the chunks of their last few cuts. A mixer that lacks one after all subscribes again, which clears the stage's memory. We weighed asking for missing chunks by number, which adds a round trip to every cold start, and a second kind of waiting.

## The same bytes from a damaged stream

Each IDR frame gets a fresh decoder, and no frame is skipped. Three more rules came from reading what FFmpeg does.

- **A frame is taken when it is decoded,** not when FFmpeg would show it. The chunk says what to show.
- **A gap in the frames' numbers is damage.** FFmpeg makes up pictures for it without an error.
- **Each picture's memory is cleared.** Two copies of one slice can add up to a whole picture, so that FFmpeg leaves rows unwritten and reports nothing. They would hold whatever the memory had, perhaps another host. A test builds such a frame. Clearing costs 1 to 2% of decoding.

| `DAMAGED_STREAMS=25000 media_test --gtest_filter='*WarmAndCold*'`, four seeds, two of them in the sandbox | |
|---|---|
| Streams, each with one or two harms: flipped bits, cut, swapped or repeated frames and units, and false links | 100,000 |
| Chunks that were damaged, and that were shown | 205,601 and 394,399 |
| Of the latter, chunks that held a harm | 30,624 |
| Chunks on which a cold decoder differed from one that had had all the earlier streams | 0 |

The pictures had 48x64 pixels, and came from x264 alone. CI plays 600.

## Cuts out of order

A *cursor* keeps the pictures of its last four cuts, which are all that a live job may ask for. An older cut gets a second or third cursor with its own process, so a player of HLS never rewinds the live one.

Decoding became a job of its own. Before, the first layout's thread decoded while the other threads waited for it. That idled their cores, and admission took the wait for a slow machine, which is our reading of why the prototype's battle spilled to a second mixer.
Now a cut's *chores* run first, one for each host and one for the sound. In a run with two mixers of four threads, one made 1,016 segments of the battle and the other 16. A stream is charged 1.8 times a lone chunk of its size, as measured.
A chore that catches up runs on a spare thread, and its time is not taken for slowness. It begins when the first rendition is admitted, and not only with the next cut.

Real nodes with four OBS-like hosts and two mixers all ran on four cores of a machine at a load of 50 to 70. No quiet machine was free.

| Seconds without a picture | Keyframes every 2 s, which should take 0.6 | Every 250 frames, which should take 2 |
|---|---|---|
| The first viewer, 8 tries | 0.22 to 0.43 | 0.47 to 0.93, and once 2.33 after a refused join |
| A mixer's death, 5 tries | 0.35 to 0.59 | 0.24 to 1.13 |
| The first viewer in `bench/run feeds cold`, with the early start, 5 tries | 0.17 to 0.44 | 0.46 to 0.89 |
| A mixer's death there, 5 tries | 0.27 to **0.65**, with two over 0.6 | 0.25 to 0.90 |

The films differ between the halves, so the early start's gain is not shown. The slow deaths were not traced. A mixer that has just started must also start decoders and fault in their memory.

## Pictures stay in the sandbox's memory

FFmpeg decodes into slots of the shared memory, and each job names the slots that the node still reads. A hostile decoder can change pixels under the reader, but no size or address.
With the two copies put back, four hosts took 0.04 to 0.06 cores more than 0.59. Huge pages for the pictures gained nothing.

## A decoder that hangs

Time on the wall cannot decide a verdict, as one mixer may be paused and the next not. Time on a core can, where the margin is wide. A frame gets a second, and the dearest that the format allows takes about a fifth of that (computed, for 16 overlapping slices).
The timer's signal counts as a crash, so a fresh process must repeat it. A decoder that is stopped is replaced at once, which blames nobody.

**Not solved:** the battle waits for those two seconds. An ingest node then transcodes her, but an app that sent such a frame in every chunk would keep its battle dark. Only the stage could leave her out deterministically. No such frame is known.

## What was tried and left out

| Idea | Result |
|---|---|
| No deblocking in frames that nothing refers to | 2 to 6% of decoding, for under 0.02 dB at 2.5 Mbit/s. Thin streams would flicker, so it was left |
| Skipping those frames while catching up | FFmpeg takes 0.58 s for 10 s in place of 1.04. A skipped frame's damage would differ between mixers |
| Forking decoders from one process | Not built. A decoder takes 55 ms to start, so a few are kept ready instead |

FFmpeg alone takes 0.10 cores for a 720p host at 2.5 Mbit/s, and the sandbox 0.12 to 0.13 with her sound. Two fifths of FFmpeg's time are in the arithmetic decoder, so little is left to gain without another decoder.
