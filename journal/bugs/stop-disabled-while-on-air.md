# Stop was disabled while a host was on air

- **Found by** a model-made test of the clients.
- **Showed:** her page got her viewer's token, which has the same `sub`.
- **Cause:** only the `sub` was compared, and a bad address disabled the one button.
- **Fix:** any bad address takes her off the air, and Stop is never disabled.
- **Test:** `tests/web/host-page.test.js`, "her viewer's link takes her off".
- **Cost:** none.
