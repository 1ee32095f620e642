# Viewers who moved just before the close counted as unheard

- **Found by** the simulator.
- **Showed:** up to 225 of 400 were unheard, though no vote was missing.
- **Cause:** a mover's last ping waited 1.3 s for its open votes, which was beyond the close.
- **Fix:** a client with a visit says in its Echo whether it has sent them, so it is asked at once.
- **Test:** `ASlowEdgeInAFinale.LeavesNobodyUnheardWhomItKeepsForTheClose`.
- **Cost:** none.
- **That test passed by its seed,** and failed on 10 of 12 others. The slow edge had not read its voters' answers when the close stopped waiting for them. An edge that is short of CPU now says so while a quarter of its voters are open, and the close waits up to 2.4 s.
  All of 8 seeds then passed, and closed 0.6 to 1.02 s late.
