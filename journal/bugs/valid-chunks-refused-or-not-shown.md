# Valid chunks were refused, or were taken and not shown

- **Found by** model-made tests of the picture's way and of faults from the field.
- **Showed:** interlaced 1280x720 and 1106x830 got `bad_chunk`. A camera's badly sized SEI before sound pictures gave `No video`.
- **Cause:** the limit on pixels was applied to the padded size. The decoder treats any error as damage, in SEI too.
- **Fix:** the limit holds for the visible size, and the coded one may exceed it by its padding. SEI is kept from the decoder, but for short units that begin with timing, which can mark a frame as interlaced.
- **Test:** `ChunkForms.PaddingDoesNotCountTowardsTheSize`, `ACamerasMalformedSeiIsPassedOver` and `TimingThatSaysInterlacedIsHeeded`.
- **Cost:** none measured. Malformed timing SEI still gives the placeholder, and film grain SEI is no longer applied.
