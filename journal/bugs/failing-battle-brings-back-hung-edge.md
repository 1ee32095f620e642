# One battle's failures bring a hung edge back among the recipe's players (open)

- **Found by** a model-made test of the clients.
- **Shows:** one of three edges hangs, and a viewer asks every 5 s for a battle that all edges answer 503. ffmpeg then gets about 70% of another battle's frames.
- **Cause:** nginx counts each 503 that it passes on as that edge's failure. All edges are then left out, and the backups include the hung one.
- **Test:** `tests/bugs/clients/failing-battle-brings-back-hung-edge.mjs`, expected to fail.
- **Weighed, not run:**
  - Another status for trouble that is not the edge's own. An edge that lacks only the stage would no longer be passed over, and timeouts in a stall would still count.
  - Backups that can fail too. With none left, nginx answers 502 at once, and players exit.
