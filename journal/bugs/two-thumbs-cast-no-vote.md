# The player dropped every tap while a second finger was down

- **Found by** a model-made trial with Chromium's touch input: 0 votes of 20 taps with two thumbs.
- **Cause:** the buttons listened for `click`, which a browser makes of a touch only if it was the only one.
- **Fix:** a finger that lifts over the button where it came down clicks it, and cancels the browser's own click (`web/taps.js`). A mouse, a key and a screen reader still click as before, and a held Enter clicks once.
- **Rejected:** pointer events. The click that may follow them cannot be cancelled, so telling it from a screen reader's would need a timer.
- **Wrong guess:** doing this for every button and every touch. "Tap to play" then ran in a click that was not trusted, and its test failed. Other buttons now get it only while two fingers are down.
- **Test:** "each tap is one vote" in `tests/web/page.test.js`, which fails on 0.8.0. No real phone was tried.
