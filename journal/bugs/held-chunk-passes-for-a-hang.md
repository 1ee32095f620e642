# A sound chunk that was held passed for a hang

- **Found by** a model-made test of an upgrade, on real processes.
- **Showed:** for a held tile of 120 frames, a mixer of 0.10.0 made 11,921 bytes, and those of 0.11.0 made 4,573.
- **Cause:** a frame's timer began anew only when a picture was handed out, so the whole chunk ran on one frame's second. A timeout was damage.
- **Fix:** the timer is for the whole chunk, grows with the segment's length, and only refuses. See [the decision](../slow-hosts.md).
- **Tests:** `Sandbox.AChunkThatRunsOutOfTimeGivesNoSegment`.
