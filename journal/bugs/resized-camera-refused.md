# A host's chunks were refused for good once her picture changed its size

- **Found by** a model-made test of the slow uplink's fix.
- **Showed:** every chunk after the first change of size was answered "the SPS must not change within a chunk". By the code, a turned phone or a FeedSize did the same in 0.4.0.
- **Cause:** Chromium's software encoder keeps the SPS of each size that it has had, and lists them all in every keyframe.
- **Fix:** a new size gets a new encoder. The old one is flushed, and its late frames are put in order or dropped.
- **Test:** `host-page.test.js` ("on a slow uplink").
- **Cost:** not measured.
