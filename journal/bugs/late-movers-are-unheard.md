# Viewers who moved just before the close counted as unheard

- **Found by** the simulator.
- **Showed:** up to 225 of 400 were unheard, though no vote was missing.
- **Cause:** a mover's last ping waited 1.3 s for its open votes, which was beyond the close.
- **Fix:** a client with a visit says in its Echo whether it has sent them, so it is asked at once.
- **Test:** `ASlowEdgeInAFinale.LeavesNobodyUnheardWhomItHandsOnJustBeforeTheClose`.
- **Cost:** none.
