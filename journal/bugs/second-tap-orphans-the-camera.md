# A second tap left a host's camera on

- **Found by** a model-made test of the clients.
- **Showed:** her token was renewed while the camera opened, and she tapped again. She displaced herself, and one stream stayed open.
- **Cause:** the renewal enabled the button that the first tap had disabled.
- **Fix:** the button is drawn from the page's state, and one object owns the only stream.
- **Test:** `tests/web/host-page.test.js`, "a renewal and a second tap while the camera opens".
- **Cost:** none.
