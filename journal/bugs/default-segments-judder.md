# With 250 ms segments at 30 frames/s, many hosts' video juddered

- **Found by** a model-made test of the clients.
- **Showed:** in every 15 frames, one of a host's was dropped and another shown twice.
- **Cause:** segments have 7 and 8 frames in turn by the battle's index, and chunks had by the host's own count. When the two were out of step, 8 frames went into 7 and 7 into 8.
- **Fix:** each ChunkAnswer names the segment that should show the chunk. The page, `duelcast host` and ingest give later chunks as many frames as their segments have.
- **Tests:** `tests/bugs/clients/default-segments-judder.mjs`, `InStep.AHostLearnsWhichSegmentShowsHerChunkIfSegmentsDifferInFrames` and `tests/web/framing.test.js`.
- **Cost:** about 4 bytes more in a ChunkAnswer, and an item of format 10 from the stage, so it acts only after `finalize`. No segment's bytes change.
  An app that ignores the field judders as before. An RTMP or SRT stream that is in several battles is in step with the one that it entered first.
- **Weighed, not run:**
  - Eight frames in every segment. None would be dropped, but every host would have one shown twice, also those who were in step.
  - A segment that takes its chunk's count. Two hosts can be out of step with each other.
  - Chunks that overlap by a frame, which the mixer leaves out of either. That needs no answer, but costs every host and mixer a 15th more frames.
