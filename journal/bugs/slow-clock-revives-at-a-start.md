# One slow clock revived expired tokens when its edge started

- **Found by** a model-made test of the timed close.
- **Showed:** after 14 of 15 restarts, a token that had expired ten minutes ago got in.
- **Cause:** until others had answered, the edge's own unchecked clock was still the latest that the time could be.
- **Fix:** it may then be any time, so every token is `unavailable`, and the node is not ready. Our first version left it ready, and clients that followed `status` met 503s.
- **Test:** edge: `FleetTime.AWrongClockBoundsNeitherSideBeforeItIsChecked`.
- **Cost:** an edge or ingest node without time servers serves no token for a round trip after its start, and for 5 s if no other machine answers.
