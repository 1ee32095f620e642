# In an outage, 200 tokens used up an edge's room for kept votes

- **Found by** a model-made review of [the shares of that room](stray-votes-block-gifts.md).
- **Showed** in the simulator: at a cut-off edge, 200 tokens sent votes for a battle that does not exist. Another viewer's first vote was told to retry and was not kept, so it was lost with its voter.
- **Cause:** each viewer may take a sixteenth of what is free, which leaves nothing after about 160 of them.
- **Fix:** 20,000 further places are only for each viewer's first four votes. It now takes over 5,000 viewers' tokens at one edge. No room can be without a bound.
- **Test:** `AFirstVote.IsKeptThoughHundredsOfViewersFloodItsEdgeInAnOutage`.
- **Cost:** an edge keeps up to 100,000 such votes, where it kept 80,000.
