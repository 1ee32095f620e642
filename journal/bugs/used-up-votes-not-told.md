# The player did not say that free votes were used up

- **Found by** a model-made test of the player in Chromium.
- **How it showed:** after a reload it said only "1 vote did not count". A token with another `sub` inherited "No votes left".
- **Cause:** the count belonged to one load of the page, and a refusal hid the other text.
- **Fix:** counts are kept by battle and `sub` in the tab's storage, and both texts show.
- **Test:** "a viewer learns that another device has used up her votes..." in `tests/web/page.test.js`, which fails on 0.9.0.
- **Cost:** none.
