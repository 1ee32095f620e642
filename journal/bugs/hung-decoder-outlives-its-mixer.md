# A hung decoder outlived its mixer

- **Found by** a model-made test of the mixers' sandbox.
- **Showed:** a mixer with stopped decoders was killed, and they were still there 25 s later. One that spins would have kept its core until the service restarted.
- **Cause:** a decoder ends when its socket closes, but a hung worker reads nothing, and its parent waited only for the worker.
- **Fix:** the parent also watches the socket, and the worker dies with it. The kernel's signal for a parent's death would not do for the parent itself, as it follows the mixer's thread that started it.
- **Test:** `tests/bugs/hosts/hung-decoder-outlives-its-mixer.py`, which failed 11 of 11 runs before.
- **Cost:** a pair of sockets for each decoder.
