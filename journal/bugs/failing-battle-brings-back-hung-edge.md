# One battle's failures brought a hung edge back among the recipe's players

- **Found by** a model-made test of the clients.
- **Showed:** one of three edges hangs, and a viewer asks every 5 s for a battle that all edges answer 503. ffmpeg then gets about 70% of another battle's frames.
- **Cause:** nginx counts each 503 that it passes on as that edge's failure. All edges are then left out, and the backups include the hung one.
- **Fix:** in the recipe, a 503 no longer counts against the first choice of edges. The request goes on to a second group, which keeps its own count.
- **Test:** `tests/bugs/clients/failing-battle-brings-back-hung-edge.mjs`.
- **Cost:** an edge that is cut off still gets first tries, and each costs one more request. By reading, requests for a stalled battle that take over 2 s still count against healthy edges.
- **Weighed, not run:**
  - Another status for trouble that is not the edge's own. An edge that lacks only the stage would no longer be passed over, and timeouts in a stall would still count.
  - Backups that can fail too. With none left, nginx answers 502 at once, and players exit.
