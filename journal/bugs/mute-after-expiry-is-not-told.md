# A host was not told of a moderator's mute once her token had expired

- **Found by** a model-made test of the hosts' page.
- **Showed:** she went on sending, and her page could not say that she was muted or hidden.
- **Cause:** the page learnt of it by reading the battle, which needs a valid token.
- **Fix:** her feed tells her, with the new message Moderation.
- **Test:** "she is told of a moderator's mute after her token has expired" in `tests/web/host-page.test.js`.
- **Cost:** about 12 bytes from the stage for each chunk of real video. It acts after `finalize`.
