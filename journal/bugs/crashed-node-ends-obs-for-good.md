# After an ingest node's crash a WHIP encoder noticed 28 s late

- **Found by** a model-made test with outside programs.
- **Showed:** libdatachannel went to `failed`, after which OBS does not dial again.
- **Cause:** the node's death killed the child before it could send DTLS's alert.
- **Fix:** it starts a timer of 1 s instead. The encoder then went to `disconnected` at once. A machine that dies can send nothing.
- **Test:** `tests/bugs/hosts/obs-misses-the-end-of-whip.py`.
