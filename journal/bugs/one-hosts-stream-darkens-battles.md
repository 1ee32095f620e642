# One host's stream kept her battle dark

- **Found by** a model-made test of hosts' feeds, on real processes.
- **Showed:** chunks of 24 keyframes with overlapping slices left her battle 0 of 72 pictures, and another battle 33 to 45.
- **Cause:** time was limited frame by frame, and nothing left her out.
- **Fix:** mixers report a seat whose chunks take longer to decode than they last, and the stage's log leaves it out. See [the decision](../slow-hosts.md).
- **Tests:** `SlowHost.*` and `Pace.*`.
- **Cost:** her sound is left out with her picture. Until `finalize` her battle stays dark as before.
