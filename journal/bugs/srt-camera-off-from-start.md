# A sender whose camera came on late never went on air

- **Found by** a model-made test of hosts' encoders.
- **Showed:** with the camera on after 20 s, she had been disconnected at 12 s.
- **Cause:** the limit for a first picture ran from the connection's start.
- **Fix:** it does not run while only sound comes.
- **Test:** `tests/bugs/hosts/late-or-paused-camera-goes-dark.py`.
- **Cost:** none.

The first fix also put her on air under a black picture after 12 s. A model-made test then had a second encoder with only sound displace her working camera.
