# An encoder that she starts again stays off the air beside its twin

- **Found by** a model-made test of [the fix for restarted encoders](restarted-encoder-stays-off-air.md).
- **Shows:** two encoders share token, protocol and IP address. The one that she has left dials another node, and yields. When she starts it again, it yields again.
- **Cause:** its first node cannot tell its dial elsewhere from its twin, so it goes on announcing it as left.
- **Tried:** counting the twin's notices as dials. A pause of 1.5 s then put a left encoder on air against her will, which is worse, so that was undone.
- **Fix:** [a new start is no longer a choice](../which-device-is-live.md), and she picks the encoder.
- **Test:** `tests/bugs/hosts/restarted-twin-stays-off-air.py`.
