# A missing microphone was blamed on both devices

- **Found by** a model-made test of the hosts' page.
- **Showed:** "No free camera and microphone", and no way on air.
- **Cause:** both were asked for at once, with one text for all errors.
- **Fix:** the page then asks for the camera alone, and names what is missing.
- **Test:** `tests/web/host-page.test.js`, "the words on her devices".
- **Cost:** none.
