# The host's page kept a new token from its feed

- **Found by** a model-made test of the pages' fixes.
- **Showed:** live with a battle's token, a host was given a room's. At `next` her camera stopped and the page said that the battle had ended, while her view played the next one.
- **Cause:** the feed took a new token only once its own had been refused as `unauthorized`.
- **Fix:** `Host.setToken`, which the page calls when its address changes.
- **Test:** `tests/bugs/pages/host-keeps-old-token.mjs`, which failed before.
- **Cost:** none.
