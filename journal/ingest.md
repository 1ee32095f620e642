# The hosts' way in

**Problem.** OBS and phone kits send RTMP, which was refused. SRT needed a process and a port for each host. Model-made trials of 22 situations from public bug reports also found four ways in which the sound got holes
that the sender had not made: segments of 1 s, 1080p60, a pause in the frames, and jitter in the sound's timestamps. This page has the role. [The timing](playout.md) has its own.

## Finding a host's battle

A room's token names no battle, and battles are spread over all shards with no directory. Only the last option was built. The others lost on paper.

| Option | Why |
|---|---|
| Follow `next`, as `duelcast host` does | It needs a first battle, and misses a guest who is seated in another |
| Each ingest node asks every shard | At 150,000 feeds that is about 3,000 nodes times several thousand leaders |
| A directory in a stage's log | A second commit for each seating, and one sick cell would keep hosts of all the others off the air |
| **Both sides tell two ingest nodes that a hash picks** | Work grows with seats and senders only. It is repeated each second, so a restart loses nothing |

Each side skips desks that it knows to be down, so any one living ingest node is enough. The notices are hints: the feed is opened through the same code as an edge's, now `src/common/feeds`, and the shard judges it.
A host who is seated in two running battles feeds both, since the next battle's timeline starts while the last one shows its result.

## Libraries

- **SRT** is libsrt, with one listener. Its callback sees the stream ID before the handshake ends, so a wrong token costs no thread. Its sequence numbers tell of losses exactly, where the old code guessed them from pauses.
  The stream ID travels in the clear, so a caller may leave the token's signature out of it and give that as the passphrase.
- **RTMP** is our own, about 300 lines. FFmpeg's listener takes one caller and checks no key, and librtmp has no server for many. A sender's commands need no AMF object to be parsed, so there is no recursion.
  libFuzzer ran it a million times under ASan and UBSan with no finding, and a test mutates a session's bytes in every run.
  The session rebuilds FLV, and libavformat reads that, so both protocols share all that follows.
- **No probing.** `avformat_find_stream_info` reads for up to 5 s. A decoder is opened at its track's first packet instead, which also covers sound that starts late.
- **libavfilter** could replace `tone_map.cpp`'s 96 lines. Loading it made each start of the program take 69 ms in place of 48, for every node and command, so it was left out.

## Threads, not processes

Each sender has a thread that reads and decodes sound, one that decodes video, and one for each battle that encodes. Queues are bounded and a stream's bytes and pixels have an allowance, so damage or a flood costs only its sender.
A crash inside FFmpeg would still end the node, and all its hosts would dial again. Those threads have since moved into [a process for each sender](bugs/one-crash-ends-all-senders.md).

## CPU

`bench/run ingest` on four cores of a busy VM, one run each. The speed of a core changed from run to run, so only the last column compares.

| Encoder | Senders | Cores for each | ffmpeg's | Ratio |
|---|---|---|---|---|
| The mixers', fresh for each chunk | 12 | Overloaded: 5,821 of 10,800 frames left out | Overloaded | |
| Kept open, with x264's rate control | 12 | Overloaded: 4,676 left out | Overloaded | |
| The same | 6 | 0.381 | 0.372 | 1.02 |
| **Kept open, with our own choice of quantisers** | 8 | 0.241 | 0.320 | 0.75 |

With x264's control, 59% of the node was x264, 28% decoding and 2% Opus, so only the encoder had much to give. That control analyses each frame at half size first, and so does adaptive quantisation.
The last row does without both, and starts each chunk at the quantiser that the one before needed. ffmpeg cannot do that and still hold a bitrate.

| 10 s of that film | CPU to encode | Bytes | PSNR | SSIM |
|---|---|---|---|---|
| The mixers' encoder | 2.14 s | 2.79 MB | 44.95 dB | 0.9843 |
| The last row | 1.69 s | 2.77 MB | 44.94 dB | 0.9840 |
| ffmpeg, as in the benchmark | | 3.03 MB | 44.32 dB | 0.9867 |

50 senders need 25 cores, and were not tried. A sender takes about 80 MB.

## Under ThreadSanitizer

`scripts/test-threads` has the steps. All 68 of ingest's tests passed, and a battle with an RTMP and an SRT host, five layouts and 673 mixed segments gave no report.
With libraries' calls included, that battle gave three, all inside libsrt 1.5: a cycle of locks that needs the start of its listener, and two mutexes that its collector destroys after another thread has used them. They were not traced further.

## What went wrong

- One run in about 400 of a redial ended with the node gone. 416 further redials did not show it again. By reading, a frame that was queued just before a feed began could be timed by an empty history.
  A sleep of up to 200 ms at that place crashed four runs of six. `PlayoutTest.ASecondOneMayBeginWhileFramesWaitToBeDecoded` has the case.
- `srt-damaged-keyframe-airs-the-break.mjs` at times saw no picture, with the old program too. Its own relay's socket dropped 5 to 12 packets of the large keyframes. With a larger buffer it drops none.
- A stream's allowance was charged only for whole packets. MPEG-TS whose video had no start codes grew the node from 81 to 673 MB in 20 s, inside FFmpeg's parser. The demuxer now refuses 16 MB of unfinished frames.
- The first guess of three senders for each core was too many: see the table.
