# A stream with "listen" in its address was opened again and again

- **Found by** a model-made test of the clients and connectors.
- **Showed:** `duelcast host --video http://.../listening-party.ts` kept opening the stream anew.
- **Cause:** any address with that word passed for one that waits for a sender.
- **Fix:** only the options `mode=listener` and `listen` in the query mean that.
- **Test:** `tests/bugs/clients/stream-named-listen-restarts.mjs`.
- **Cost:** none.
