# The host's page said that she was hidden or muted while she was on the air

- **Found by** a model-made test of the pages.
- **Showed:** her token expired while she was muted and hidden. After both were undone, the page went on saying so.
- **Cause:** the notice came from the page's copy of the battle, which an expired token cannot renew.
- **Fix:** the copy counts only while a live picture of the battle that she feeds has no later version. Otherwise the page says what it waits for.
- **Test:** `tests/bugs/pages/host-told-muted-while-heard.mjs`.
- **Cost:** while her own view stalls, she is not told of a mute.
