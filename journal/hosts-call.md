# The hosts' call, and WHIP

**Problem.** Hosts could not hear each other. The page showed the opponent in an inset, 0.92 to 0.96 s late and without sound, so every platform needed a second media service. G.114 calls under 150 ms good, and over 400 ms unacceptable.

## The transport

These figures are from a throwaway prototype, with Chromium hosts. A *bad path* gives each host a round trip of 80 ms and 2% loss each way. Delays are medians from mouth to ear.

| Option | Clean | Bad path | Why |
|---|---|---|---|
| Opus on the feed's WebSocket | | 243 ms for 99% of the packets. With chunks beside them, 308 ms under BBR and 2.7 s under CUBIC | It lost. It would also need a jitter buffer of our own |
| MediaMTX beside the fleet | 51 to 57 ms | 434 to 447 ms | It holds sound behind each loss, knows no battles, and is the second service again |
| WebRTC over TCP only | | 387 to 548 ms | Kept as the way round blocked UDP |
| **A WebRTC forwarder in the ingest node** | 57 to 62 ms | 157 to 170 ms with RED, 136 to 146 without | Chosen |

## Libraries

DTLS is OpenSSL's, SRTP is libsrtp2's and the MPEG-TS of WHIP is libavformat's. The rest was judged by what Debian 12 has, and none of these was built into a trial:

| Library | Why not |
|---|---|
| libnice, and webrtcbin on it | Each agent has sockets of its own, which does not fit one port and a sandbox. It brings GLib, GnuTLS and UPnP into every process |
| libre 1.1.0, Sofia-SIP of 2011 | Debian's versions are years old |
| libosip2's or GStreamer's SDP | They split lines, which takes ten here. The attributes that matter would still be read by hand |
| GStreamer's RTCP | It needs GStreamer started in each child, and leaves the feedback on arrival times to the caller |

So STUN's one request, SDP, RTP and RTCP are about 650 lines of our own. All reads go through two functions that cannot leave their input. A million mutated checks under ASan and UBSan found one fault: an attribute whose length ran past the packet was taken. The other parsers showed none in 560,000 inputs.

## The sandbox

The prototype's design had the node answer STUN. Now the node parses nothing: it searches a stranger's first bytes for the random name of a line, and hands that line's child a socket connected to the stranger. The child checks the proof.
Passing all packets through the node's one socket lost on paper, since it doubles the node's system calls and lets one caller's flood fill everybody's queue.

A child goes on running when its node freezes, and its reports would tell the page that all is well. So it falls silent after 250 ms without word from the node.

## Who hears whom

| Question | Chosen | What lost |
|---|---|---|
| Where nodes meet | Two desks near the battle's home only introduce them. They then talk directly | The shard's leader as the meeting place: a call's new dial would wait for an election just when a machine has died |
| How a bar arrives | A watch on the battle, and a reading through the log each second as a lease of 3 s. Both ends apply it | A watch alone is silent when the node is cut off. Readings alone would need four a second to be as prompt |
| How the page learns who is in which slot | A long poll through any edge | A data channel needs SCTP. Naming the host in each packet's CSRC cannot say "move" or "displaced" |
| Which of her devices is heard | The highest rank, from her joining. A redial repeats it | The feed's seat alone: a host on OBS talks from a page that has no seat |
| Between nodes | Their link, which has no segments | UDP would need keys of its own. The price is that a loss between regions holds packets up, which has not been measured |

The stage's close calls every watcher of a battle, and takes a watcher's lost session for lost voters. With an ingest node among them, that node's crash delayed a simulated close by 60 s. So the close now leaves ingest nodes out.

## Delay

RED was left out. It cost the prototype about 20 ms on the bad path, to cut concealment from 0.3% to 0.03%. Opus's own repair only turns on when the *speaker* hears of loss, so a listener's loss is passed back to her, up to 5%. Lip sync was left out too, since it makes the sound wait for the picture.

**A narrow downlink** was the prototype's open problem: it paused pictures by the feedback's round trip, and the delay stayed near 480 ms for 15 s. A browser's jitter buffer remembers each peak, so the queue must never get long.
The child now goes by one-way times, stops all pictures once a queue of 50 ms has stood for 120 ms, and takes the rate of that spell as the path's. Pictures come back only within 80% of it, which doubles after each 15 s or more.
A wrong guess on paper was to halve the number of pictures: with five guests on 700 kbit/s, only one fits, and each failed try costs seconds of delay.

**Chunks beside the call.** A chunk of 720p takes 150 ms of an uplink of 4 Mbit/s, and her voice waits behind it. A page cannot send part of a WebSocket message, so the protocol got ChunkPart.
Always spreading a chunk over its segment would make every viewer wait 200 ms longer. So the page spreads it only as far as the chunks' own answers show a queue.
The first version could spread a chunk until it counted as held up, which lowers her bitrate, and jitter alone could then ratchet both down. One run of a far host on a starved machine ended at the least bitrate, which may have been that. The spread now ends before that point.

## WHIP

| Option | Why |
|---|---|
| A `ChunkSource` of its own that decodes RTP | It would repeat the playout, the healing after a loss and the passing through. It lost on paper |
| **Her child writes MPEG-TS into the pipe of an ordinary transcoder** | All that SRT has comes with it. It costs a second process, and the demuxer's delay |

Her full picture is too large for the call, and encoding a small one would make the node decode. So only her sound goes there, unless she sends a layer for it.

At first a feed spoke in one call, that of the first battle that it had reached. With a rematch waiting in its lobby, that was the wrong one in at least two plays of five: the others did not hear her for a whole battle. It now has a stand-in in each battle that airs it. Picking the right one would have needed a watch on all of them anyway.

## What failed on the way

- Firefox counts no frames for a video element that plays a stream, so its tiles stayed covered. The page now goes by the connection's statistics.
- Firefox dials no address on loopback, whatever its preference of that name says, so it cannot join the call of `duelcast up`.
- GStreamer repeats its parameter sets before each slice of a keyframe. The demuxer cut the frame there, so the feed was always transcoded. They are now left out.
- The benchmark first killed the node that *had* two callers. After a freeze that is the old one, whose connections take 15 s to end.

## Figures

`bench/run call` on four cores of a machine whose other cores were all busy. Each figure is one run, and delays are medians in ms.

| Part | Duelcast | MediaMTX 1.17.1 | Must, and goal |
|---|---|---|---|
| Clean | 53, 55 | 53 | 80, 60 |
| Bad path | 147, 145, with 0.33 and 0.18% concealed | 444, 425, with 0.23 and 0.05% | 200, 150 |
| Narrow path, where no picture fits | 123, 119 | Under 70% of the beeps came | 250, 180 |
| Beside chunks, unpaced | 167, 178 | | |
| The same, paced | 131 | | |
| Heard again, the worst of eight, in s | 1.09, 1.12. After a kill it took from 0.52 | | 2, 1.2 |
| Cores for each of six | 0.032, 0.032 | 0.049, 0.051 | 0.05, 0.025 |
| Delay in the call of six | 89, 87 | 82, 83 | |

A later run without MediaMTX gave 49 ms clean, 134 on the bad path, 129 on the narrow one, 1.14 s until she was heard again, and 0.027 cores.

The goal for cores is missed. The prototype took 0.019 for each of two or three hosts, in one process. Where the rest goes has not been profiled. All six talk all the time here, so Opus's silence suppression would gain nothing in this figure, though much in a real call.
