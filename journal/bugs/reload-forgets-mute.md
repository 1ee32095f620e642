# A reload forgot a host's mute

- **Found by** a model-made test of the hosts' page.
- **Showed:** after a reload the page said nothing, and Go live opened her microphone.
- **Cause:** the mute was only a track's `enabled`.
- **Fix:** the tab's history keeps it, and each new stream gets it before it is used. She can mute before she goes live, and the page says that she is off air.
- **Test:** `tests/web/host-page.test.js`, "her mute outlasts a stop and a reload".
- **Cost:** none.
