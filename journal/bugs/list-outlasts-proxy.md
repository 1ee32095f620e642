# The list of battles was always 504 behind nginx

- **Found by** a model-made test of the API, as a lead.
- **Showed:** with 256 shards and one battle, `GET /v1/battles` took over the recipe's 2 s at each edge.
- **Cause:** the edge asked the shards one after another, each through its log, until the page was full.
- **Fix:** it asks one more at once for each shard that has left room, up to 32, and takes their answers in order. Pages are as before.
- **Test:** `tests/bugs/api/list-outlasts-proxy.py`.
- **Cost:** shards beyond a page's end can be asked in vain, but no more than those before it.
- **Dropped:** ending a page after a second. It could be empty, and a back end may take that for the last.
