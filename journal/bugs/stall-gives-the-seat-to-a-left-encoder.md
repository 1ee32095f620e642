# A short stall gave her seat to the encoder that she had left

- **Found by** a model-made test of the hosts' connectors, in [an earlier fix](redial-outranks-her-device.md#a-race-in-the-fix).
- **Showed:** her chosen encoder stalled for 3.5 s, a second after the left one's redial. It was disconnected, and the unattended one stayed on air.
- **Cause:** 2 s of silence at the end of the redial's wait passed for a hang.
- **Fix:** the silence must have begun by the redial, or within half a second of it.
- **Test:** `tests/bugs/hosts/stall-gives-the-seat-to-a-left-encoder.py`.
- **Cost:** a further test showed that she now has to start her first encoder once more if the second hangs a second after that dial, or dies just before it with an SRT latency of 2 s. A stall that covers the redial's whole wait of 4 s still looks like a hang.
