# A reload dropped the votes that were waiting

- **Found by** a model-made test of the player in Chromium.
- **How it showed:** after "3 votes are waiting" and a reload, none had counted, and the page said nothing.
- **Cause:** open votes lived only in memory.
- **Fix:** each is kept with its ID and token in the tab's storage until it has an answer, and the next load sends it under its own `sub`.
- **Test:** "votes that wait outlast a reload..." in `tests/web/page.test.js`, which fails on 0.9.0.
- **Cost:** a token lies in `sessionStorage` while its vote is open. Where a browser denies the page its storage, a reload still drops them.
- **A mistake on the way:** a kept vote without a `sub` was sent under each new load's, and so could count twice. A model-made test of the fix found that. It now stays with the first.
- **Without storage** the page now keeps them in its entry of the history ("a vote that waits outlasts the player's own reload without storage"). In a trial in Chromium, that and `window.name` outlasted a frame's own reload, and neither outlasted its parent's. That case stays open.
