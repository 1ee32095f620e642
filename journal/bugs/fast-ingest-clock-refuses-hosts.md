# An ingest node with a fast clock refused valid tokens

- **Found by** a model-made test of the hosts' connectors.
- **Showed:** at two hours ahead it refused every dial, while the edge beside it took the token.
- **Cause:** it went by its own clock alone.
- **Fix:** it asks up to three edges for [the time by which they judge tokens](fast-edge-clock-loses-votes.md), and also takes a token that is valid at the middle one.
- **Test:** `tests/bugs/hosts/fast-ingest-clock-refuses-hosts.py`.
- **Cost:** three small questions a second for each node, from format 10 on.
