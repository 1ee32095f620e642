# Killing a mixer's decoders left a hole in a recording

- **Found by** a model-made test of [the mixers' sandbox](one-chunk-ends-every-mixer.md). No release had it.
- **Showed:** the decoders' workers were killed, and 50 ms later their parents. Two new segments were refused as `out_of_window`, and `duelcast record` left them out.
- **Cause:** a job had two attempts. The first read the dead parent's last word, that its worker had been killed, and the second found the parent gone. So no fresh process had the job.
- **Fix:** such a job gets a third attempt, in a new decoder.
- **Test:** `Sandbox.MakesTheSegmentThoughADecoderWasKilledAfterItsWorker`, which failed before.
- **Cost:** none.
- **Left:** if fresh decoders are killed too, the segment is still refused as `out_of_window`.
