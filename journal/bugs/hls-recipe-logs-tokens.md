# The nginx recipe for HLS logged tokens

- **Found by** a model-made test of the clients and commands.
- **Showed:** out of connections, nginx quoted 217 whole tokens in its error log.
- **Cause:** the recipe logged at `crit`, and such lines quote the request.
- **Fix:** it logs at `emerg`, as the other recipe does.
- **Test:** `recipes.test.js`.
- **Cost:** that log says less.
