# `sudo duelcast inspect --accept-loss` left a file that the service could not read

- **Found by** a model-made test of the operator's tools.
- **Showed:** the repair succeeded, and the node then exited every second with "Permission denied".
- **Cause:** the new file had mode 0600 and belonged to root.
- **Fix:** a repair gives its file to the folder's owner. If it may not, it fails and leaves nothing behind.
- **Test:** `tests/bugs/operator/accept-loss-as-root.py`, which 0.4.0 fails. It needs root.
- **Cost:** none.
