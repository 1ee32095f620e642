# The lean encoder could send levels that overflow a decoder

- **Found by** a model-made search, after a note that nothing proved the 16 bits enough.
- **Showed:** among all black and white 4x4 blocks, and by hill climbing among 8x8 ones, the inverse transform reached 36,570 at QP 51 and 35,878 at 50. At 49 it reached 32,546.
  FFmpeg then showed other pixels than the encoder expected. Random noise, also in lone blocks on black, never got there.
- **Cause:** the errors of a block's levels can add up at one pixel. H.264 forbids a stream that goes beyond 16 bits.
- **Fix,** from codec version 6 on: above QP 30, a luma block whose coefficients are large enough is transformed again in 32 bits, and goes without levels if any step overflows. Chroma's QP ends at 39, where the search reached 23,552.
- **Test:** `Lean.DecodersAgreeOnBlocksWhoseLevelsWouldOverflow`.
- **Cost:** a sum over each such block's levels, which was not measured.
