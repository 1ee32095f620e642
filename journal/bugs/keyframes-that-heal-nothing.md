# `host --listen` took every keyframe for a whole picture, and aired the break

- **Found by** model-made tests of [the last fix](held-frames-air-the-break.md). The last two kinds came up while this one was written.
- **Showed:** remains of a break were on the air in the next battle:
  - for 0.1 s, after a loss from a sender with intra refresh, and for longer with a wide picture;
  - for 6 s, after a loss of 0.3 s that began inside a keyframe;
  - in a unit test, after a loss from a sender with open groups of pictures;
  - in a unit test, from both kinds of sender after a long backlog was dropped.
- **Cause:** FFmpeg calls a recovery point a keyframe. Its parser holds a frame back, so the mark of a damaged frame lands on the one before. An open group's first frames come after its keyframe, and refer to the group before. A dropped backlog did not count as a loss.
- **Fix:** `Recovery` in `tools/demo` says which frames may be damaged. It waits out a recovery point's count of reference frames, lets a corrupt mark count for the next packet too, and distrusts frames that are shown before the first whole one. A drop is a loss.
- **Tests:** `Encoders/LossyStream.*`, `srt-intra-refresh-airs-the-break.mjs` and `srt-damaged-keyframe-airs-the-break.mjs`. The unit tests fail without the fix, except with plain keyframes.
- **Cost:** after a loss just before a battle, such a sender is on the air up to one refresh later, and any sender one keyframe later if the frame before a keyframe was damaged. Each loss starts a refresh anew: with 150 ms lost every 2 s, such a sender was on the air after 11.5 s, where 0.7.0 took 1.5 s.
- **Still open,** as a model-made test of this fix showed: the wait ends after 10 s, so a picture that takes longer to heal shows remains. `srt-slow-refresh-airs-the-break.mjs` is expected to fail. Without that limit, a still screen that passes for a loss would stay off the air.
