# Reports from the viewer

## The problem

The edge took TCP's acknowledgement for delivery. A proxy or a receive buffer acknowledges at once, so behind one the edge kept too high a size and piled up segments.
`rough-phones.toml` broke about 2,000 checks, and slow viewers passed only because the generator had shrunk their buffers.

## The choice

A segment is settled by the viewer's report if one was asked for, and otherwise by its acknowledgement. So a client without reports takes the same code, and jams are still seen in TCP's losses.
A first prototype had dropped `TCP_INFO` altogether. We kept it, since a fast path reports too rarely to hold segments back in a blackout, and it costs about 2% of edge and generator together.

## What each part gained

Runs had 200 viewers for 60 s, three or four at a time on 8 cores. Most used six times the scenario's switches. A cell has tap to display p99 in seconds and the stall share.

| Path | Before | Change | After |
|---|---|---|---|
| 80 ms, 1% loss | 1.34, 0.65% | Reports | 1.21, 0.26% |
| | | Chasers while a report is late | 1.13, 0.10% and 1.12, 0.06% |
| Bursts of loss, direct | 0.57, 0.62, 0.53% | Two chasers before the report is due | 0.46, 0.46, 0.42% |
| The same behind a proxy | 0.52, 0.67, 0.62, 0.47% | The same | 0.60, 0.53, 0.48, 0.50%, which may be noise |
| 200 ms, 1% loss | 1.66, 1.49% | All | 1.54, 1.06% |
| A dip to 0.5 on a fast path, half by proxy | `bitrate` broken 43 times | The last byte waits, no catching up on a full link, and a widening link is charged | 32, 13 and then 0 times |
| Dips to 0.7 and 0.3 | 0.11 and 0.53% | A step down counts the pacer's wait, may go further, and adopts the slow pace | 0.00% |
| Cubic, 1% loss, at 80 and 200 ms | 6.7% at 80 ms with 0.3.0. 4.2 and 8.6% with reports | Sizes within half of TCP's window | 1.7 and 3.6%, on 54 and 37% of the bitrate |
| 600 ms | `switch` broken 3 to 6 times | A tap during a join is refused ahead of the first segment | Never |

The last byte is kept back by the edge itself, since TCP's pacing does nothing to a segment that fits one packet on the way to a local proxy.

## Reports that fed a jam

The first version asked any viewer with a late segment for a report of each. After a blackout on a full machine all 12,800 were late, their reports kept them late, and it never recovered in five runs.
Asking only where a link did not fit cured that, but a slow viewer on a link that just fitted then read 4 s of old pictures after a stall, and `bar_fresh` broke 21 times.
A narrow link's delays are even, and a busy client's are not. So late viewers are probed at 1% of the audience a second, and only even delays keep the reports coming.

A report of a wait goes into a path that may be dead, and leaves the viewer's uplink in TCP's back-off. It is therefore asked for only behind a proxy, which shows as a round trip 25 ms beyond TCP's.
A nearer proxy is found only by its first late segments.

Without reports, fixed sizes gave 1.26 s and 0.59% at 80 ms, where 0.3.0 gave 1.34 s and 0.65%. At 200 ms they gave 1.56 s and 1.10%, against 1.94 s and 1.33%. Each is one run.
On a clean thin path, edge and generator together took 1.07, 1.02 and 1.05 times the CPU of 0.3.0, with all of this release's other changes.

## Rejected

| Option | Why |
|---|---|
| Restart BBR on every narrow link, before any loss | The policer's stalls rose from 0.2 to 0.66%, and bursts gained nothing |
| Report each segment from a delay of a tenth of a period | 0.62 and 0.48% against 0.47 and 0.50% |
| The round trip from the client's handshake | Not run. It is too low on a reused connection, and a minimum never recovers from that |
| Close a viewer that stops reporting | Not run. Everybody would have to dial after a blackout, so it only lends its place |

## Pixels and headers

A study of the player once saw a frame whose big tile was not the one in its segment's header. Its probe took the time from a frame's callback, and the pixels from the video, which may have gone on by then.
We read both from one `VideoFrame`, over 70 taps at 2% loss with a busy page. No frame of 1,136 disagreed with 0.3.0, and none of 1,281 now. The video had gone on twice in each run, and by the callback's time one of the 1,281 was wrong.

## What remains

- `rough-phones.toml` judges a storm by the slowest of 90 taps, and about one run in four is over its 1.38 s. Those taps meet a picture that is about 0.53 s late, which looks like TCP's timeout after a long burst. No capture has confirmed that.
- On a path that loses nothing, a dip breaks no promise, but votes and taps queue behind pictures and miss a fast path's limits.

## Wrong guesses

- That a client's first messages show the round trip. A busy client adds its own wait, so a new connection's terms use TCP's.
- That one late segment is worth a report. A whole audience has one after each outage.
- That the pictures which a stalled viewer reads at once should be charged and spaced. That made its way back to live up to 0.16 s late.
