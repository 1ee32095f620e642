# Over SRT, a still screen without sound lost its picture

- **Found by** a model-made test of encoders, whose first fix covered only RTMP.
- **Showed:** 2 s after her last frame her tile was a placeholder.
- **Cause:** a pause looked like a dead path, since libsrt does not show keep-alives.
- **Fix:** in a pause the node sends her a null packet every 500 ms, and takes her acknowledgement for a sign of life.
- **Test:** `tests/bugs/hosts/still-screen-goes-dark-over-srt.py`. Only ffmpeg was tried.
- **Cost:** an encoder does not read those packets, so the node stops before her buffer is full. That is after an hour of pauses on one connection.

Trusting the connection's state lost on paper: a dead encoder's picture would stand for 5 s longer.
