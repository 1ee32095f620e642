# `watch` quit at the next battle once its token had expired

- **Found by** a model-made test of the clients' fixes. One of those had caused it, and 0.4.0 does not have it.
- **Showed:** `watch --token` exited 1 in place of following `next`.
- **Cause:** it now reads the next battle before it joins, for the names and sizes, and took `unauthorized` as the end.
- **Fix:** it then joins on its open socket without names, and asks again while the battle is unknown.
- **Test:** `tests/bugs/clients/watch-quits-after-expiry.mjs`, which failed before.
- **Cost:** none.
