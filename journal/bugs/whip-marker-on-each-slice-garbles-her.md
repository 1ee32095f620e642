# A marker on each slice garbled a WHIP host

- **Found by** a model-made test with the habits of real senders.
- **Showed:** 317 of 322 pictures were damaged.
- **Cause:** each marker ended a frame.
- **Fix:** once a packet has followed a marker with the same timestamp, only timestamps end her frames. That costs her one frame of delay, and the first frame counts as lost.
- **Test:** webrtc: `Each/ChangedStream.*`.
