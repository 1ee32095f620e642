# A host's own camera covered the score

- **Found by** a model-made test of the hosts' page.
- **Showed:** with `top_percent` 10, one digit of 1,234 could be read.
- **Cause:** the camera lay at a fixed place over the picture.
- **Fix:** it lies beside the controls.
- **Test:** `tests/web/host-page.test.js`, "her own camera covers neither the battle nor the controls".
- **Cost:** none.
