# A complaint outlasted its cause

- **Found by** a model-made test of the hosts' page.
- **Showed:** "Allow the camera" stayed over a working preview, and "You have no seat" after she was seated.
- **Cause:** one variable held every kind of trouble until the next Go live.
- **Fix:** the devices and the link each keep their own latest state.
- **Test:** `tests/web/host-page.test.js`, "the words on her devices".
- **Cost:** none.
