# `host --listen` aired the last frames of a break

- **Found by** a model's reading of the fix for [a new sender](srt-new-sender-airs-the-break.md).
- **Showed:** a sender that paused during a break, and went on in the next battle, opened that battle with the last picture before its pause. A slow sender showed its last two frames of the break.
- **Cause:** a packet was stamped when FFmpeg gave it out. The demuxer and the parser each hold a frame back until the next begins. The first fix's test knew that, and sent other frames to push them out.
- **Fix:** a frame bears the time at which the last but one came out, which is when its own first byte can have come.
- **Test:** `FedStream.TheLastFramesBeforeASendersPauseAreNotGivenLater`. It failed before the fix.
- **Cost:** a format that holds nothing back loses its first two frames of a battle.
