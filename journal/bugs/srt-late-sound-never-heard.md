# An SRT sender's sound was never heard if it started late

- **Found by** a model-made test of the clients and connectors.
- **Showed:** a sender whose sound began 9 s after its picture stayed silent for its whole connection.
- **Cause:** `duelcast host` chose its tracks at the opening. FFmpeg's choice passes over a sound track whose rate it has not seen yet.
- **Fix:** such a track gets a decoder too, which comes into use with its first packet. No picture waits for it before that.
- **Test:** `tests/bugs/clients/srt-late-sound-never-heard.mjs`.
- **Cost:** none. A codec that cannot be opened without a rate still leaves the picture alone.
