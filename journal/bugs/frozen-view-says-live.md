# A host's view froze without a word

- **Found by** a model-made test of the hosts' page.
- **Showed:** with the mixers paused, her clock stood still under "You are live".
- **Cause:** the page had no clock of its own, and hid the view's trouble.
- **Fix:** after 3 s without a current view it says "You are sending", and that it cannot tell more. A line of its own has the player's clock.
- **Test:** `tests/web/host-page.test.js`, "she is not called live while she is hidden or her view stalls".
- **Cost:** none.
