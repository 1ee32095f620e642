# `host --listen` airs the break if a sender connects just before the next battle

- **Found by** a model-made test of the commands.
- **Showed:** a sender with 5 frames a second connected 2.7 s before the next battle, and 1.4 s of the break was broadcast.
- **Cause:** FFmpeg's probe keeps the packets that it reads. They were stamped when they were taken out, after the battle had begun.
- **Fix:** until FFmpeg next reads from the sender, a packet bears the time at which the opening began.
- **Test:** `tests/bugs/clients/srt-new-sender-airs-the-break.mjs`.
- **Cost:** if the listening began before the battle, what is sent during the probe is not shown, even if the battle had begun by then.
