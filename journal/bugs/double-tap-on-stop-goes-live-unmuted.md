# A double tap on Stop put a host back on air, unmuted

- **Found by** a model-made test of the hosts' page.
- **Showed:** the second tap met Go live, or the preview's button.
- **Cause:** one button changed its meaning at once, and the mute lived only in the old track.
- **Fix:** a button ignores taps for 0.6 s after it has changed, also when the battle has stopped her. [The mute is kept](reload-forgets-mute.md).
- **Test:** `tests/web/host-page.test.js`, "a double tap undoes nothing".
- **Cost:** none.
