# One viewer's chain on a thin rung aborted every mixer in turn

- **Found by** a model-made test of the pictures. A model-made review added that the mixing threads caught nothing.
- **Showed:** a styled battle with all rungs at 100 kbit/s, 32 hosts in all and bursts of sound. One viewer of `landscape3` ended three mixers within 16 s.
- **Cause:** beside its keyframe a chain has 60% of a segment's bytes. The header, the sound and the bars did not fit, and that size, which hosts control, was an `invariant`.
- **Fix:** making a segment may throw, and the queue catches everything. A chain then gives way to plain segments for the rest of its group. A plain segment that fails is bridged, logged and counted.
  The other assertions that a picture's content can reach, in drawing, fonts and x264, now throw too. So does a logo whose colours cannot be converted, though no such file was found.
- **Not done:** refusing such rungs at creation. Their plain segments have room for the largest header, the sound and the bars, so they keep the promises, and programs that use them would break.
- **Tests:** `ThinRungs.AChainWithoutRoomIsRefusedAndThePlainSegmentFits` and `Mixing.ASegmentThatCannotBeMadeIsRefusedAndTheMixerGoesOn`. No input is known that fails a plain segment, so no test plays that.
- **Cost:** such a chain's viewers get plain segments. No bytes change, so it also holds for battles of codec version 5.
