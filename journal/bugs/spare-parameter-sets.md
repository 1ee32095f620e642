# The host page of 0.4.0 went off the air when it was told to resize

- **Found by** a model-made check of released clients, before 0.9.0, which sends FeedSize far more often.
- **Cause:** as in [an earlier bug](resized-camera-refused.md), Chromium lists the SPS of every size that it has had. That had been fixed only in our page.
- **Fix:** the parameter sets that a chunk's first picture does not use are kept from FFmpeg. It still sees one SPS, so the size that was checked holds for every frame.
- **Test:** `H264.AChunkMayListParameterSetsThatItDoesNotUse`. The old page had 2 chunks taken before, and all 78 after.
