# The host's page said that she was hidden or muted while she was on the air

- **Found by** a model-made test of the pages.
- **Showed:** her token expired while she was muted and hidden. After both were undone, the page went on saying so.
- **Cause:** the notice came from the page's copy of the battle, which an expired token cannot renew.
- **Fix:** the copy counts only while a live picture of the battle that she feeds has no later version. Otherwise the page says what it waits for.
- **Test:** `tests/bugs/pages/host-told-muted-while-heard.mjs`.
- **Cost:** while her own view stalls, she is not told of a mute.

## The case itself then failed now and then

- **Showed:** "she is not on the air", on a busy machine. Chunks of 250 ms and three changes to the web client were suspected, wrongly.
- **Cause:** cuts drop a blanked host's chunks, so `feeding` lists her only from the cut after her next chunk, 0 to 190 ms after the call. The case read it once, as soon as the notice had gone.
  The notice goes with the first cut after `unmute`, which on a busy machine comes before `unblank`.
- **Fix:** the case waits up to 2 s for her. It reaches its verdict as before.
