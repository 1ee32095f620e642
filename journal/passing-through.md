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

## The result

`bench/run feeds costs`, three rounds in turn with 0.10.0, on four cores of a machine with a load of 60 to 100. The hosts sent RTMP. It includes the mixers' gains.

| | 0.10.0 | Now | Ratio in each round |
|---|---|---|---|
| A host's cores at ingest | 0.229 | 0.021 | 0.086, 0.094, 0.099 |
| The same with no battle | 0.108 | 0.019 | 0.19, 0.17, 0.10 |
| All nodes, unwatched | 1.13 | 0.177 | 0.150, 0.160, 0.127 |
| All nodes, with 20 viewers | 1.57 | 0.80 | 0.47, 0.52, 0.57 |
| The peak, extrapolated | 68,400 | 37,300 | 0.51, 0.55, 0.60 |

The median layout gained 1.3 dB, and 0.9 in the worst round. Three layouts showed 5 to 8 dB, probably as a shrunken feed's crop shifts in 0.10.0. Three others lay between -0.4 and 0.1 dB.
From a frame's sending to its segment's arrival took 0.62, 0.66 and 0.72 s, against 0.64, 0.82 and 0.84 s, in a separate probe.

`cold`, with five tries each on the same busy machine: with keyframes every 2 s a first viewer waited 0.17 to 0.44 s, and a mixer's death cost 0.27 to 0.65 s, which misses the aim of 0.6 s twice.
With 250 frames both stayed under 0.9 s, but one join of an earlier run was refused once and took 2.33 s.

On a quiet machine of 32 cores, three rounds ran side by side with eight cores each, and `cold` had the last eight.

| | 0.10.0 | Now | Ratio in each round |
|---|---|---|---|
| A host's cores at ingest | 0.263 | 0.021 | 0.078, 0.085, 0.079 |
| All nodes, unwatched | 1.39 | 0.149 | 0.110, 0.106, 0.104 |
| All nodes, with 20 viewers | 1.76 | 0.87 | 0.50, 0.54, 0.48 |
| The peak, extrapolated | 78,000 | 42,400 | 0.54, 0.58, 0.52 |

The median layout gained 1.5, 1.5 and 1.7 dB. In four tries of each kind, a cold picture took 0.19 to 0.34 s, and 0.28 to 0.66 s with 250 frames. So the misses above were the busy machine's.

| Step, in single runs | A passed host's cores at ingest |
|---|---|
| Passing, with a resting decoder | 0.033 to 0.036 |
| One Opus encoder across overlapping spans, and the port's thread writing straight to the transcoder | 0.026 to 0.028. By threads, the first saved 0.005 and the second 0.003 |
| Opus at complexity 5, freed memory kept, and one pulse a second | 0.021. These were not measured apart |

## The first picture of a battle

A resting decoder must catch up from her last keyframe when a battle seats her. If that takes over half a second, her voice goes on air under a black picture. On a machine with a load of 60 to 100, that had lasted about a second.
We started ten battles for one host with a keyframe every 250 frames, at a load of 55. Her tile had its placeholder for 0.3 s twice, 0.5 s six times and 0.8 s twice, and was never black. With 0.10.0 it took 0.3 s once and 0.5 s nine times.

| Option | Why it was not built |
|---|---|
| Catch up on several threads | FFmpeg took 0.42 to 0.62 s for a whole group on one thread, and 0.30 to 0.36 s on three. Threads also delay each later frame, so the decoder would have to be replaced at her next keyframe |
| Keep the debt under 150 frames between battles | It would double such a host's idle cost (computed) |
| Keep the placeholder until the decoder has caught up | It trades the black for her first words |

## What is left

- Of an unwatched battle's 0.18 cores, 0.08 are the two cells' and the idle nodes'. A third of ingest's is its event loop, which wakes 300 times a second. Longer naps would save much of that, but the hosts' call crosses the same loop.
- Sound is decoded between battles too, since its length corrects her clock.
- Neither SRT's cost nor that of a transcoded host was measured on real nodes. The capacity model's 0.2 cores for the latter is computed from the study's probe of the lean encoder. Nor was the saving of a browser's uplink measured again: the study found 0.70 to 0.78 of the bits on a weak one.
