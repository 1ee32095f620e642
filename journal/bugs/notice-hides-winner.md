# Another notice hid the winner

- **Found by** a model-made test of the player in Chromium.
- **How it showed:** with `result_s` 0, the winner showed for under 0.1 s.
- **Cause:** one line showed only the first of several texts.
- **Fix:** the last result has a line of its own, and its 4 s count from when it is first drawn. It is also shown after an outage over the end.
- **Test:** "the last battle's winner is named beside another notice" in `tests/web/page.test.js`, which fails on 0.9.0.
- **Cost:** none.
