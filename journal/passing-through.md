# Passing hosts' video through

**Problem.** 0.10.0 decoded and encoded every RTMP and SRT host, also with no battle and no viewer. A study on real nodes measured 0.335 cores for a host of 720p. For the peak's 150,000 feeds that is 50,000 cores, more than all mixing, and the manual had left it out.
[The mixers' side](decoding-streams.md) has its own page.

## The options

These are the study's figures for the peak, extrapolated from a throwaway prototype.

| Cores | 0.10.0 | The lean encoder at ingest | **Passing through** | Floor, computed |
|---|---|---|---|---|
| Ingest | 50,000 | 36,500 | 6,300 | 1,300 |
| Mixers | 41,600 | 41,100 | 52,800 | 9,200 |

Passing also gained 0.6 dB for the median layout. Both are built, since transcoding remains the way in and the way back. The stream's own motion vectors could not pay: exporting them cost up to 0.06 cores, and the mixers' search takes 0.02.

## Decisions

| Question | Lost | Built |
|---|---|---|
| How does the stage know a chunk's predecessor? | A stream's ID and frame numbers in each chunk, as in the prototype. A host would choose both, so mixers could not key anything by them | The feed's own sequence, and two bits. The log decides, and a cut names all that it needs |
| How does a run begin? | Showing the IDR frame in place of the chunk's earlier pictures. That is a jump and a freeze of up to 0.23 s | The chunk has transcoded frames up to her IDR frame. A test counts no skipped frame. The freeze remains only for a decoder that is short of CPU, which could otherwise never get out of transcoding |
| Where are the frames since her last keyframe kept? | A history beside the decoder's queue | The queue itself. A resting decoder lets it grow, and a keyframe empties it |
| What is sent while the decoder catches up? | Nothing, which would also stop her voice | For a limit such as the bitrate, her own frames go on. After damage, empty chunks repeat the last picture. Only after a blanking or a missed chunk is there no chunk |
| Who knows that colours or rotation need fitting? | Reading the SPS and SEI a second time | The last decoded frame. A new SPS ends the run, so each format is decoded once |
| When does a blanking end a stream? | At a blanked cut or chunk. Two of the first eight seeds had a blanking too short for either | When the command is applied |

## What went wrong

- **Frames of a blanked time were shown,** as in 0.10.0. A model-made trial found 13 to 16 frames from before each unblanking, and 2.1 s of them after a stall. They were transcoded ones that were on their way, which the rules for streams do not touch.
  Tagging each chunk with the moderation that it was made under would need a round trip too. Instead the shard now ends an encoder's feed at her unblanking, and the new feed is guarded like a battle's start. The same trial then found no frame in six kinds of blanking.
  Unmuting is as before, since a new feed would cost her picture for a second. So are browsers and apps.
- The real case's first two checks of the blanking failed falsely on a busy machine, as each guessed how long a frame takes to its cut. With the new feed it needs no such guess.
- Opus at complexity 4 failed the test of a pure tone, so it stays at 5.
- A sender that repeats its sequence header before each keyframe would never have passed in the first draft, which took the header for a flaw of the group before.
- The first real case was transcoded for "its picture must be reshaped", and rightly: ffmpeg's `scale` had given the test's film pixels that were not square.
- The benchmark first played a crowd too, but on a busy machine 0.10.0's mixer never gave it the high effort. Crowded layouts have 0.5% of the peak's pixels, and their high effort adds about 600 cores, so the extrapolation leaves it out.
