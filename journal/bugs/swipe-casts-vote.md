# A sideways swipe cast a vote

- **Found by** a model-made test of the player in Chromium.
- **How it showed:** a finger that moved 90 px along a button voted.
- **Cause:** only the place where it lifted was checked.
- **Fix:** a finger that has ever been over 24 px from its start is no tap.
- **Test:** "a swipe along a vote button is no vote..." in `tests/web/page.test.js`, which fails on 0.9.0.
- **Cost:** none.
