# A host stayed off air after her audio was suspended

- **Found by** a model-made test of the hosts' page.
- **Showed:** "Connecting" stayed until Stop and Go live.
- **Cause:** the camera takes its clock from the sound, and resumed that only once.
- **Fix:** it resumes at each change of state, tap and return to the page. No phone was tried.
- **Test:** `tests/web/host-page.test.js`, "she comes back after the browser has suspended her sound".
- **Cost:** none.
