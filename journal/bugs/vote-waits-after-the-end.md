# A vote was said to wait after the end

- **Found by** a model-made test of the player in Chromium.
- **How it showed:** 20 s after the final, a page whose token had expired said "1 vote is waiting".
- **Cause:** the text ignored the phase.
- **Fix:** from the result on, it "may not have counted". It is still sent, and an answer corrects the text.
- **Test:** "a vote with no answer is not said to wait..." in `tests/web/page.test.js`, which fails on 0.9.0.
- **Cost:** none.
