# A recording stopped for good once its first edges were gone

- **Found by** a model-made test of the clients.
- **Showed:** `duelcast record` ran with `--edge`. The edges of its region died, or the operator drained and stopped the five that it had been told of. The file had 2 s of 22, and the command waited without a word, even after the battle's end.
- **Cause:** only sockets used the `spares` of `/edges`. The commands' HTTP calls went round the named edges for ever.
- **Fix:** once a call has failed as often as there are edges, the gateway probes all the spares, also those abroad, and turns to the first that answers. That holds for the calls of `watch` and `host` too, whose sockets keep their own rules.
- **Not taken:** adding the spares to the round without a probe. Each silent one would cost over a second of the 15 s for which pictures are kept.
- **Test:** `GatewaySpares.*` in `tests/server`.
- **Cost:** up to eight small requests for each failed attempt in an outage. A recorder can stay abroad afterwards, as one with a fleet file always could.
- **Left:** the recorder asks for edges once for each battle. It still waits if all of those and all their spares go during that battle.
