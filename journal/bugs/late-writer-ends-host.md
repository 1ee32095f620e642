# A pipe's late writer ended `duelcast host`

- **Found by** a model-made reading of the fixes for 0.10.0.
- **Showed:** if the writer of a pipe or FIFO started over 12 s after the command, that exited with "has no picture that can be decoded".
- **Cause:** [pipes had become live senders](pipe-airs-its-backlog.md), which have 12 s for their first picture.
- **Fix:** a pipe's pauses of over a second do not count towards those.
- **Test:** `tests/bugs/hosts/late-writer-ends-host.py`.
- **Cost:** none.
