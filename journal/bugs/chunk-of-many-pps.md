# A chunk that repeated its PPS stopped the loops of an edge and the mixers

- **Found by** a model-made test of the picture's way.
- **Showed:** 34,000 PPS in one valid chunk held an edge's loop for up to 0.37 s. With three such hosts, other battles lost half their pictures.
- **Cause:** only slices were counted. FFmpeg fills 170 KB of tables for each PPS, and allocates 4 KB for any unit.
- **Fix:** a frame has at most 64 units and 16 parameter sets, counted before FFmpeg sees it. FFmpeg gets only parameter sets, slices and short timing SEI, so SEI of many small messages costs nothing either.
  Decoding is now charged by the size before cropping: a 720p picture that was cropped to 16x16 had been almost free.
- **Test:** `ChunkForms.AFramesUnitsAreBounded` and `ChunkForms.ACroppedPictureCostsWhatIsDecoded`.
- **Cost:** the protocol has two new limits. They hold for earlier codec versions too, which changes no segment: no chunk outlives the stop that this upgrade needs. Speed was not measured.
