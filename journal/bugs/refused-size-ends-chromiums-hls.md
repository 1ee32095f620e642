# Full mixers ended Chromium's own HLS player

- **Found by** a model-made test of the clients, in 6 runs of 6. The player stepped up to a size that had no room, got a 503, and failed for good.
- **Cause:** the first playlist names every size, and a step was refused as a newcomer is.
- **Fix:** such a request is redirected to the next smaller size. Leaving sizes out of the first playlist would miss mixers that fill later, and hold players down after they have room again.
- **Test:** `HlsBundles.APlayerThatStepsUpAtFullMixersIsLedBackDown`.
