# A hidden host was told that she is live

- **Found by** a model-made test of the hosts' page.
- **Showed:** the headline stayed "You are live".
- **Cause:** it went only by the answers to her chunks, which the stage takes while she is blanked.
- **Fix:** it says "Nobody sees or hears you".
- **Test:** `tests/web/host-page.test.js`, "she is not called live while she is hidden".
- **Cost:** none.
