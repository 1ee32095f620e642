# A host left her running battle for the next lobby after an edge's restart

- **Found by** a model-made test of the hosts' client. No release had it.
- **Showed:** her token had expired, and the app could have renewed it, but was not asked.
- **Cause:** the client tried a later battle's token first, and took its refusal for the end of her battle.
- **Fix:** it asks the app first, and tries the later token only after 5 s without a usable one.
- **Test:** "an app's renewal comes before her token for the next battle" in `tests/web/host-page.test.js`.
- **Cost:** without a renewal she reaches the next battle 5 s later.
