# The roster dropped names long before it had 65,536

- **Found by** a model-made test of the timed close.
- **Showed:** 24,000 HTTP voters at three edges all signed off, and the result had 48,126 voters with 24,126 unheard.
- **Cause:** the limit counted each name once for each edge.
- **Fix:** it counts names, and allows four entries for each.
- **Test:** `RosterCount.KeepsAllItsNamesThoughEachHasBeenAtThreeEdges`.
- **Cost:** such a roster can take four times the memory, and four times as long to look at. Voters who spread over more edges still reach the limit sooner.
