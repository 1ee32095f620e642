# In a frame, the hosts' page forgot her mute at a reload

- **Found by** a model-made test of [the fix for a reload](reload-forgets-mute.md).
- **Showed:** she reloaded the platform's page, went live, and was heard.
- **Cause:** the mute was kept only in the history, which a frame loses with the page around it.
- **Fix:** the tab's storage keeps it too.
- **Test:** "in a frame, her mute outlasts a reload of the page around it" in `tests/web/host-page.test.js`.
- **Cost:** none.

A frame that is denied storage has nowhere to keep it. Its button then shows that she is not muted before she goes live. `tests/bugs/pages/embedded-host-page-forgets-mute.mjs` is expected to fail.
Starting muted if the navigation's type is `reload` was tried, and changed nothing in such a frame in Chromium.
