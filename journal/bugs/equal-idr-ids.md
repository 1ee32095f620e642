# Segments of one frame broke H.264

- **Found by** a model-made test of the pictures.
- **Showed:** at 5 frames/s and 250 ms, 18 of 31 frames were keyframes with the `idr_pic_id` of the keyframe just before, which section 7.4.3 forbids.
- **Cause:** each plain segment has a fresh encoder, which begins at 0.
- **Fix,** from codec version 6 on: in a battle whose segments can have one frame, a keyframe's number is the last bit of its index. Refusing such frame rates would have broken programs that use them.
- **Test:** `Efforts.NumberKeyframesInARowDifferently`.
- **Cost:** x264 has no setting for the number, so in those battles it codes some keyframes twice.
