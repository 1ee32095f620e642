# A battle waited for edges that had been removed

- **Found by** a model-made check of clients' records, and by a model-made test of votes.
- **Showed:** after the edges were exchanged during a battle, its clock stopped and it ended `forced`, 60 s late.
- **Cause:** a leader worked out the home's edges once.
- **Fix:** it works them out at each use.
- **Test:** `Witnesses.AreThoseOfThePresentFleet`.
- **Cost:** a little CPU for each mark, not measured.
