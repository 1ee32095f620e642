# The figures that the manual of 0.3.0 gave

The manual now gives each current figure once. These are its earlier tables, with the releases that they were measured on.

## Targets

| Section | Figure | Target | Measured | VM | Verdict |
|---|---|---|---|---|---|
| The whole job | Largest passing scale, thin media | 0.02 | 0.02 passed in three runs, and 0.03 failed in three | Idle | Met |
| Phones and faults | Tap to display with 1% loss at 80 ms, and 200 ms, p99, s | 1.44, and 1.8 | 1.13 to 1.32, and 1.56 to 1.65 | Shared | Met |
| | An edge that is short of packets | No promise broken | 27 to 224 bridges among 35,200 viewers | Shared | **Missed** |
| A blackout | 99% live after one of 1 s, and of 3 s, s | 3 | 2.0 to 2.25, and 3.0 to 3.75 | Idle | Met, and **missed** |
| The whole job | Viewers per core on thin media with cells of 5 | 1.25 times release 0.2.0's 7,641 | 9,849, 9,738, 10,401 | Idle | Met: 1.29 times. One run broke `gapless` once |
| TLS | Viewers per core on full media with cells of 5 | 1.6 times release 0.1.0's 773 | 1,203, 1,283, 1,272 | Idle | Met, narrowly: 1.65 times |
| Chunks | Stage disk bytes for each byte of feed | 0.05 | 0.044 to 0.046 | Shared | Met |
| Delivery | nginx's CPU over ours, 2 KB | 2.5 | 2.20, 2.32, 2.01 | Shared | **Missed** |
| | The same, 62.5 KB | 2 | 1.75, 1.79, 1.87 | Shared | **Missed** |
| | The same, 62.5 KB over TLS | 1.8 | 1.79, 1.90, 2.12 | Shared | Met |
| | Edge memory for a viewer without TLS, bytes | 2,000 | 1,367 to 1,424 | Shared | Met |
| Switch storm | Tap to display, p99, s | 1.0 | 0.81, 0.79, 0.79 | Idle | Met. The first run is void, as its generator fell behind |
| | Mixers' requests with ten times the viewers | 1.2 times | 1.07, 1.15, 1.14 | Idle | Met |
| Mixing | Segments mixed over watched, lone viewers who tap | 1.1 | 1.055, 1.039 | Shared | Met |
| | H.264 battles with automatic sizes over fixed ones | 4 | 7, 3.7 | Shared | Met in one run of two |
| H.264 | CPU to mix a 360x640 segment, ms | 50 | 43, 38, 30 | Shared | Met without decoding, 127 to 165 with it |
| | ffmpeg's CPU over ours | 2 | 3.3, 3.3, 2.9 | Shared | Met |
| Votes | Acknowledged a second, millions | 6 | 7.2, 7.0, 6.9 | Idle | Met |
| | Redis's CPU over ours | 8 | 8.8, 7.4, 8.6 | Idle | Met, but not in every run |
| | Acknowledgement at 3 million a second, p99, s | 0.1 | 0.032, 0.035, 0.057 | Idle | Met. It was 0.18 on a shared VM |
| | The same with a leader killed, and frozen | 0.75 | 0.069, and 0.32 | Shared | Met, in one run each |
| Many finales | CPU a vote over 5,000 battles, over one battle's | 1.5 | 1.96, 1.89, 1.62 | Idle | **Missed** |
| Overload | Too many bytes or layouts | Keep the service bar | Kept | Shared | Met, in one run each |
| | Too many viewers or TLS handshakes | The same | Not kept | Shared | **Missed** |
| | Too little CPU for the edges | The same | No result | Shared | **Not shown** |

## The whole job

## TLS

| CPU seconds in 60 s | Edges | Relays | Mixers | Stage | Tally | Viewers per core |
|---|---|---|---|---|---|---|
| This release | 182-194 | 32-38 | 54-58 | 76-82 | 26-28 | 1,203-1,283 |
| Release 0.1.0 | 274-284 | 79-85 | 83-86 | 136-168 | 26-27 | 750-802 |

## Phones and faults

| Run | Tap to display, p99, s | Limit, and goal | Stalls |
|---|---|---|---|
| Phones at 80 ms | 1.13, 1.32, 1.16 | 1.44, and 1.2 | 0.4% |
| The same with TLS | 1.24, 1.25, 1.29 | | 0.4% |
| Phones at 200 ms | 1.56, 1.64, 1.61 | 1.8, and 1.5 | 1.0 to 1.1% |
| The same with TLS | 1.65, 1.65, 1.64 | | 1.1 to 1.2% |
| The peak | 0.80, 0.80, 0.80 | 0.85, and 0.8 | Not recorded |
| The peak with faults, for viewers whom one hit | 1.16, 1.20, 1.11 | 1.5, and 1.1 | Not recorded |
| Nodes that lose a role, for viewers whom one hit | 1.28, 1.28, 1.28 | 2.0 | Not recorded |

| Budget | Scenario | Tap to display, p99, s | Vote answer, p99, s | Result |
|---|---|---|---|---|
| 27,000 | `top-battle.toml`, three runs with slightly different thresholds | 1.28 to 1.31 | 1.2 to 1.4, over the limit of 0.25 | 27, 51 and 224 bridges, which count against `gapless`. The last run also broke `switch` once |
| 30,000 | `top-battle-edges.toml`, three runs on an idle VM | 0.79 to 0.80. If hit by a fault, 2.1 in one run and unanswered in two | 1.43 to 1.53, where the limit is 1.5 | All failed. Viewers had to refuse 1, 5 and 3 taps, which breaks `switch` |

| Blackout | Behind a queue, s | Behind a policer, s | Peak packets over steady |
|---|---|---|---|
| 1 s | 2.0, 2.0, 2.0 | 2.25, 2.25, 2.25 | 1.5 to 1.8 |
| 3 s | 3.75, 3.25, 3.5 | 3.0, 3.5, 3.0 | 2.0 to 2.2 |

## Delivery

## Switch storm

## Mixing

## Votes

## Many finales

| Battles | CPU ns a vote | Edges | Stage | Tally | Acknowledgement, p99, s |
|---|---|---|---|---|---|
| 1 | 651-827 | 168-227 | 36-52 | 445-546 | 0.032-0.057 |
| 5,000 | 1,277-1,547 | 358-441 | 279-334 | 639-769 | 0.097-0.118 |

## Overload

| Part | Running viewers kept the bar | Stall share | What happened |
|---|---|---|---|
| `bytes`: 2,400 viewers for 1,200 Mbit/s | Yes | 0 | The edges sent 1,143 Mbit/s, and refused a new viewer within 0.06 s |
| `layouts`: over 600 renditions for 4 mixers | Yes | Under 0.0001 | 2,995 taps were refused |
| `handshakes`: 36,000 with TLS for one edge | No | Under 0.0001 | A vote's answer took 0.43 s at p99 |
| `viewers`: 72,000 for two edges | No | 0.031 | Tap to display was 1.2 s at p99, and bridges that no fault explains broke `gapless` 2,608 times |
| `cpu`: 75,000 for six edges on one core | No result | | The generator ran out of descriptors. Release 0.1.0 did not keep the bar |

## Other calls and restarts

| Key | Call | Usual rate a second, and battles | p50, ms | p99, ms | CPU a call, µs |
|---|---|---|---|---|---|
| `create` | Mint an ID and create | 133, 400 | 2.9, 1.9 | 7.6, 14 | 1,792, 1,054 |
| `end_to_final` | End, and read until the final | 133, 400 | 8.1, 7.8 | 9.1, 13 | 3,833, 1,550 |
| `gift` | A battle's first gift | 133, 400 | 23, 28 | 45, 48 | 1,724, 394 |
| `platform_read` | Read through the log | 1,000, 400 | 1.4, 1.2 | 2.9, 6.0 | 936, 231 |
| `viewer_read` | Read with a token | 1,000, 400 | 0.8, 0.3 | 1.7, 4.5 | 214, 89 |
| `result_read` | Read a stored result | 500, 5,000 | 1.3, 0.5 | 5.8, 1.5 | 545, 231 |
| `list_100` | A page of 100 | 10, 400 | 4.8, 6.3 | 6.3, 7.8 | 1,838, 5,011 |
| `join` | Find an edge, connect, first segment | 200, 4 | 3.1, 2.3 | 4.5, 13 | 772, 384 |
| `vote` | One vote over HTTP | 2,000, 40 | 27, 42 | 47, 145 | 272, 71 |
| `newest_segment` | Fetch 36 KB | 1,000, 4 | 0.8, 0.2 | 2.3, 30 | 177, 79 |
| `older_segment` | The same by index | 1,000, 4 | 0.8, 0.2 | 1.8, 4.8 | 210, 102 |
| `hls_turn` | A playlist and its newest fragment | 500, always 1 | 1.0, 0.3 | 29, 41 | 419, 112 |

| Key | The node holds | With its disk, s | With an empty disk, s |
|---|---|---|---|
| `stage` | 10 and 100 running feeds on full media | 0.27, 0.51 | 0.26, 0.48 |
| `results` | 5,000 and 50,000 stored results | 0.18, 0.69 | 0.31, 0.98 |
| `tally` | 3 and 30 million vote IDs | 0.34, 2.5 | 0.24, 3.4 |

## Many nodes on one machine

## Leaks

## Method

## Runs

| Scenario | Machines | Viewers | Crossed | Tap to display | Hit by a fault | Vote answer | Viewers a server core | What failed |
|---|---|---|---|---|---|---|---|---|
| `peak.toml` | 8 | 256,000 | 0% | 0.82 s | | 0.12 s | 13,300 | 74 bridges, which count against `gapless` |
| `peak-machines.toml` | 32 + 2 | 952,000 | 1.4% | 0.81 s | 1.09 s | 0.40 s | 13,500 | 83 bridges, and one tap that its viewer had to refuse |
| `blackout.toml` | 48 | 192,000 | 99% | 0.88 s | | 0.52 s | 9,800 | A close 0.47 s later than allowed, and `bitrate` once |
| The same again | 48 | 192,000 | 99% | 0.89 s | | 0.57 s | 8,300 | A close 0.31 s later than allowed, `bitrate` five times and `switch` twice |
| `top-battle-machines.toml` | 40 + 2 | 1,100,000 | 1.3% | | | | 13,600 | Too few cores: the generator fell 6 s behind, and timely votes missed the close |

## What grows with the fleet

| Figure | Ratio |
|---|---|
| A stage member's links | 0.9 to 1.0 |
| A machine's packets after a stall of 0.6 s | 1.12 to 1.15 |
| A relay's links | **1.58** |
| A machine's packets while every edge votes for one battle | **1.60** |

## Capacity model

| Cores in use, divided by the scale | Edge | Relay | Mixer | Stage | Tally | All | The model's error |
|---|---|---|---|---|---|---|---|
| 32 machines: the model | 353 | 24 | 150 | 51 | 12 | 590 | |
| 8 machines | 381 | 22 | 179 | 48 | 21 | 650 | -9% |
| 62 machines | 347 | 27 | 141 | 52 | 11 | 578 | +2% |

| Role | Demand | Bound by | Machines |
|---|---|---|---|
| Edge | 8 million viewers at an assumed 1 Mbit/s | Network | 1,330 |
| Relay | One on each machine with edges, which fetches a rendition once for them all | | |
| Mixer | 23 watched renditions a battle, as measured at scale 0.125. Each segment takes about 45 ms, and decoding 130 ms: 93,000 cores | CPU | 4,900 |
| Stage | 150,000 feeds at 2.5 Mbit/s, each taken by five members | Network | 310 |
| Tally | 3.1 million votes a second, as planned: four cells | Five machines a cell | 20 |

## Cost

| Key | What it times | Runs |
|---|---|---|
| `mix_360x640_cpu_ms` | Scaling, drawing, encoding and muxing one grid | 45, 47, 45 |
| `decode_and_mix_360x640_cpu_ms` | The same with decoding the four hosts | 176, 177, 171 |
| `eight_layouts_cpu_ms` | All eight layouts, with decoding | 591, 577, 568 |
| `ffmpeg_eight_layouts_cpu_ms` | The eight pipelines | 1467, 1443, 1422 |
| `ffmpeg_cpu_ratio` | The pipelines' CPU over ours | 2.48, 2.50, 2.50 |
