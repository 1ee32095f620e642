# Frames before their header spoilt a whole RTMP stream

- **Found by** a model-made test of other projects' field reports.
- **Showed:** no picture at all, and sound that was off pitch or missing.
- **Cause:** each decoder got its settings at the track's first packet, when there were none.
- **Fix:** a track gets a new decoder when its settings appear.
- **Test:** `PlayoutTest.FramesMayComeBeforeTheirSettings`.
- **Cost:** none.
