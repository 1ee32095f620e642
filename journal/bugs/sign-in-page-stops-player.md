# A gateway's sign-in page stopped the player for good

- **Found by** a model-made test of the clients.
- **Showed:** a gateway's cookie lapsed for 4 s between two battles, and the player said "This link is incomplete" from then on.
- **Cause:** any success counted as an edge's answer. An earlier fix had guarded only the copy of a request that goes without cookies.
- **Fix:** HTML is no edge's answer, so the client asks again. A redirect alone is not refused, since it may lead to an edge.
- **Test:** `tests/bugs/clients/sign-in-page-stops-player.mjs`.
- **Cost:** none.
