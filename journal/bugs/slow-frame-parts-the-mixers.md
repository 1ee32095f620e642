# A slow frame was a picture on one mixer and a placeholder on the next

- **Found by** a model-made test of replicas, on real processes.
- **Showed:** for a crafted frame that takes about 1 s, three mixers made one segment with 15,275, 15,275 and 3,474 bytes.
- **Cause:** two timeouts counted as damage. That rested on a computed margin of five, which was wrong.
- **Fix:** a timeout refuses the segment. See [the decision](../slow-hosts.md).
- **Tests:** `Sandbox.AChunkThatRunsOutOfTimeGivesNoSegment`, and `Sandbox.AFrameThatHangsItsDecoderGivesNothingUntilTheNextKeyframeAndIsReported`. They replace the half of a test that asserted the placeholder.
