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

- A sender that repeats its sequence header before each keyframe would never have passed in the first draft, which took the header for a flaw of the group before.
- The first real case was transcoded for "its picture must be reshaped", and rightly: ffmpeg's `scale` had given the test's film pixels that were not square.
- The first runs with a crowd measured no extra cost. A mixer of four threads has no room for the high effort beside ten layouts, so the crowd now watches alone.
