# A spectator who had signed in was still the first to be turned out

- **Found by** a model-made test of the system's limits, in 3 runs of 3.
- **Cause:** `Seniority` stored a connection's kind when it first ranked it.
- **Fix:** it stores nothing. Each ranking reads the present token and the order of the first Joins.
- **Test:** `ShortEdges.RankASpectatorWhoHasSignedInAsAVoter`.
