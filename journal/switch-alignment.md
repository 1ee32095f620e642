# Where a switch may happen

## The problem

A viewer taps, and must get another picture within 2 s, with no gap, no frame of the wrong layout and no more than 110% of
one bitrate. A million viewers may do so in one second. Two renditions can be joined only where both start a
self-contained run of frames at the same timestamp, so the question is who guarantees such points.

The facts about other systems below come from a survey that was made before this project began. None was measured here.

## The options

| Option | Who does it | What it would cost here |
|---|---|---|
| Ask the encoder for a keyframe when someone switches | WebRTC forwarders: LiveKit, mediasoup, Janus | They throttle requests to one each 0.5 to 1 s, so a storm waits anyway. The keyframe goes to every viewer of the rendition, and the bytes then depend on demand, which rules out identical segments |
| Let the player change playlists | HLS, DASH | The player starts three target durations back. A prototype saw 2.8 to 3.6 s with hls.js's defaults and 0.87 to 1.66 s tuned. Switching faster discards the buffer and fetches it again, which breaks the cap |
| Lock long-running encoders to an epoch, so that boundary K is at K x duration | DASH-IF ingest, AWS MediaLive, Netflix's live origin | Gives equal timing, not equal bytes. A cold layout must wait for its encoder's next boundary, and the index leans on clocks |
| Switch at the relay, sending the old track until the new one's group is ready | the MoQ SWITCH proposals | Fits, but MoQ does not promise that groups line up across tracks |

## The choice

Every segment starts on a keyframe and is encoded with no state from the one before, and its index comes from the stage's
log rather than from a clock. Every boundary is then a switch point in every rendition, including those that nobody has
mixed yet. On top of that the edge runs the MoQ-like rule: old layout until the new one's segment for the next unsent
index is in hand, or a refusal.

The price is bits: the prototype needed 18 to 40% more at 500 ms than at 2 s. `segment-duration.md` weighs that.

## Details that changed from the first design

- **How long to wait for the new layout.** The first design waited a flat 200 ms at the boundary. Two such waits in a row
  exceed a 300 ms buffer, because the pacer wins back only 24 ms a segment. The edge therefore models the player's buffer,
  and waits until 100 ms of it are left.
- **Lingering.** The first design kept an unwatched rendition mixed for a second. With no encoder state there is nothing to
  keep warm, so that would only add two wasted segments to each abandoned rendition. A stream now stays subscribed until three
  quarters of the period have passed, which is free, and its cached segments stay a second longer.
- **Hedging.** The first design asked a second upstream for a late segment. Since a subscription holds no state, moving it is
  as cheap and mixes nothing twice. A stream moves when its segment is 120 ms late and that upstream has sent nothing at all for
  100 ms. An upstream that still talks is more likely waiting for the stage, and gets 700 ms.
- **Pacing.** Spacing segments by duration / 1.05 is not enough by itself. At 1000 ms, twelve segments fit in 10.48 s and take
  11.4 of the 11.52 allowed seconds of bitrate, leaving nothing for jitter or vote answers. The pacer derives a leaky bucket
  from the cap instead. `tests/edge/pacer_test.cpp` checks every window at all three durations.
