# A picture with an odd side gave other bytes than in 0.9.0

- **Found by** a model-made test of [the mixers' sandbox](one-chunk-ends-every-mixer.md). No release had it.
- **Showed:** a grey host of 321x181 vanished from a segment that 0.9.0 had made with her, and had no still.
- **Cause:** the memory that a decoder shares took only even sides.
- **Fix:** it takes any. That test's script then got 0.9.0's bytes again. The new test still failed, as a still read one line beyond the copied colour planes. A still now leaves an odd last line out.
- **Test:** `ChunkForms.AGreyPictureOfOddSizeIsTheSameInTheSandbox`.
- **Cost:** that line of a still.
