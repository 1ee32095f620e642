# A valid link to the next battle was called ended

- **Found by** a model-made test of the player in Chromium.
- **How it showed:** an app set the next battle's link within a round trip of the last one's end, and the page stayed at "The battle has ended".
- **Cause:** a `forbidden` for the old token was taken as lasting after the new one had come. A Join had the same mistake.
- **Fix:** both are repeated if the token has changed.
- **Test:** "a read and a Join that the old token did not open..." in `tests/integration/new-tokens.test.js`.
- **Cost:** none.
