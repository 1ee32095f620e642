# The roster lost track of spectators who had moved

- **Found by** a model-made test of restarts, and by a review of [the earlier fix](one-spectator-abroad-forces-the-close.md).
- **Showed:** a dead region forced the close though all its spectators had moved, and a restarted edge's spectators counted as unheard. One at a cut-off edge was not counted if its earlier socket lingered elsewhere.
- **Cause:** an edge listed only its newest 32 spectators, without times, and only while they watched.
- **Fix:** an edge has 1,024 places, each with a visit and when it came and went. It reports those that change. The stage goes by each visit's latest arrival.
- **Tests:** `Regions.ACloseDoesNotAwaitADeadOneWhoseManySpectatorsHaveMovedAndThenLeft`, `OwnWord.IsNotNeededFromTheSpectatorsOfAnEdgeThatRestarts` and `OwnWord.IsMissingFromSuchASpectatorThoughItsEarlierSocketLingers`.
- **Cost:** about 20 bytes in the shard's log when a listed spectator comes or goes, and up to 16 KB in the roster for each edge.
