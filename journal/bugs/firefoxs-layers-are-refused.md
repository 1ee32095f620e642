# Firefox's offer with the `call` layer was refused

- **Found by** a model-made test with outside programs.
- **Showed:** 400, for lack of an extension that it had.
- **Cause:** `extmap:9/sendonly` was read as a number.
- **Fix:** the direction is read, and answered.
- **Test:** webrtc: `Offers.MayAllowBareFeedback*`.
