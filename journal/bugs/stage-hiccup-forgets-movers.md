# A gap in the edges' reports made the stage forget who had moved

- **Found by** `tests/bugs/record/restarted-leader-forgets-movers.mjs`, which failed in two runs of thirteen under load.
- **Showed:** 35 of a dead edge's 40 voters had moved, but after a handover the leader knew only of the five who had left. The close was `forced`.
- **Cause:** the census had one record for each voter. When the word of the movers' new edge lapsed, it replaced theirs, and when that edge spoke again the records were dropped. Movers who had resumed then passed for unknown tokens, and hid voters who were cut off, under `exact`.
- **Fix:** a voter has a record for each lapsed word.
- **Test:** that case, and `LostEdge.ItsMoversHideNobodyAfterTheStageHasHeardNoEdge`.
- **Cost:** none known.
