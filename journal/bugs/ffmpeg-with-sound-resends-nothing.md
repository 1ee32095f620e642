# FFmpeg resent no lost packet if it also sent sound

- **Found by** a model-made test with outside programs.
- **Showed:** 0 of 44.
- **Cause:** `rtcp-rsize` was looked for only in the first track, so each NACK followed a report, which FFmpeg ignores.
- **Fix:** it counts in any track. FFmpeg then resent 42 of 42.
- **Test:** webrtc: `Offers.MayAllowBareFeedback*`.
