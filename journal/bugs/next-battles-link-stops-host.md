# Her link for the next battle took a host off the air

- **Found by** a model-made test of the clients.
- **Showed:** with a token for each battle, the new link stopped her feed to the running one.
- **Cause:** the new token was used at once, and could not read the running battle.
- **Fix:** a token for another battle waits until she gets there.
- **Test:** `tests/web/host-page.test.js`, "her link for the next battle keeps her on air in both".
- **Cost:** none.

The first fix let the token go on waiting after a stop, so the page checked the new link with the old token. It also waited for ever if her first token lapsed, where she now goes on to the later battle. A model-made test found both.
