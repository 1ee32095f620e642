# Behind one name, a removed edge's path stopped clients for good

- **Found by** a model-made test of the clients and connectors.
- **Showed:** an edge was drained and removed, and its lines were taken out of nginx. At the next crash of another edge, 4 of 4 `duelcast host` and 4 of 4 `watch` exited, and `viewer.get` was refused (3 of 3).
- **Cause:** clients keep the edges that they were told of. The removed one's path fell to the recipe's `location /`, and a live edge answered `not_found`, which is lasting.
- **Fix:** an edge that is behind one name answers `unavailable` to `/NAME/v1/...`. A change of the recipe or of the clients would have cured only those who take it.
- **Test:** `tests/bugs/clients/retired-edge-stops-clients.mjs`.
- **Cost:** a back end with a mistyped prefix before `/v1/` gets 503 with a message, and not 404.
