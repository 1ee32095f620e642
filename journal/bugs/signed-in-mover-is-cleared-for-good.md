# One Leave cleared two runs

- **Found by** a model-made test of the timed close.
- **Showed:** a viewer signed in while disconnected, and later reloaded. Its timely vote missed a result with 0 unheard.
- **Cause:** the roster guessed from flags under a token's name which run a Leave belonged to.
- **Fix:** runs are tied together by a visit that the client draws.
- **Test:** `RosterCount.ClearsOnlyTheVisitThatHasEnded`, and `KEEPS_ITS_VISIT` in `spec/roster.pml`.
- **Cost:** [Visits](../visits.md) has the design and its costs.
