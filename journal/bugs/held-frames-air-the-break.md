# `host --listen` aired the last frames of a break

- **Found by** a model's reading of the fix for [a new sender](srt-new-sender-airs-the-break.md), and a model-made test of the commands.
- **Showed:** a sender that paused during a break, and went on in the next battle, opened that battle with the last picture before its pause. With an uplink that was down for 3 s, or a sender that was killed, 1.5 to 3.5 s of the break were shown.
- **Cause:** a packet was stamped when FFmpeg gave it out. The demuxer and the parser each hold a frame back until the next begins. The first fix's test knew that, and sent other frames to push them out.
- **Fix:** a frame bears the time at which the last but one came out, which is when its own first byte can have come.
- **Failed attempt:** with only that, 0.9 s of the break still showed after the outage. The frames that follow a loss are drawn over the last whole picture. They now keep that picture's time until a keyframe. A loss is a packet that FFmpeg calls corrupt, or a step in the timestamps that is 0.4 s over twice the last one, since FFmpeg misses some. Without those 0.4 s, a model-made test of this fix found that a camera which skips two frames a second began each battle 9 s late (`srt-skipped-frames-delay-air.mjs`).
- **Tests:** `FedStream.TheLastFramesBeforeASendersPauseAreNotGivenLater` and `tests/bugs/clients/srt-last-frames-air-the-break.mjs`. Both failed before the fix.
- **Cost:** a format that holds nothing back loses its first two frames of a battle. A sender that loses packets or pauses just before a battle is seen and heard from its next keyframe, at most 10 s late. One whose keyframes are further apart than that can still show remains of the break after a loss.
