# A sound check kept a host's copy out of the rematch

- **Found by** a model-made test of the clients.
- **Showed:** she had once fed the rematch's lobby, and its audience then arrived to her placeholder.
- **Cause:** the copy ranked below that feed, though it had long ended.
- **Fix:** [a copy ranks by its device](two-devices-both-live.md).
- **Test:** `Rematch.GetsACopyThoughTheHostHasTriedHerCameraThere`.
- **Cost:** none.
