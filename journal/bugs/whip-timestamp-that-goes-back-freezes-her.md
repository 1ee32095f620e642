# An RTP timestamp that went back or strayed froze a WHIP host

- **Found by** a model-made test with the habits of real senders.
- **Showed:** 420 pictures were one frame.
- **Cause:** the recorder wrote each later frame one tick after the last.
- **Fix:** the uplink shifts a timestamp that leaps. See [RTP's numbers](../rtp-numbers.md).
- **Test:** webrtc: `Each/ChangedStream.*`.
