# A mixer without seccomp passed for healthy

- **Found by** a model-made review and a model-made test of [the mixers' sandbox](one-chunk-ends-every-mixer.md). No release had it.
- **Showed:** `status` exited 0, so an upgrade would have gone on. Four of six H.264 battles got bridges for a fifth of their segments.
- **Cause:** the mixer made its test segment before it turned to its decoders.
- **Fix:** it makes that segment with them, and declines H.264 if that fails.
- **Test:** `tests/bugs/hosts/mixer-without-seccomp.py`, which failed before.
- **Cost:** a mixer's start waits for one decoder's.
