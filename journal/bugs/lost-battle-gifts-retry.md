# Gifts for a battle whose tally had lost its disks got no lasting answer

- **Found by** a model-made test of the operator's tools. It came with 0.6.0.
- **Showed:** after a tally cell was founded anew, a voting battle's free votes were `expired`, but its gifts `unavailable` until the close.
- **Cause:** [an earlier fix](edge-keeps-dropped-battle.md) answered `retry` whenever an expired gift's lookup met a voting battle. It took that for a new battle under a dropped one's ID.
- **Fix:** that doubt holds only if the edge cast the gift by an old battle's ballot. If its copy was voting, or the bulk socket had a route, the answer is `expired`.
- **Test:** `tests/bugs/operator/lost-battle-gifts-retry.py`.
- **Cost:** one more lookup in memory for a vote over HTTP. A bulk batch that also names an old or unknown battle still got `retry` for these gifts, until [a later fix](mixed-batch-gifts-retry.md).
- **Not taken:** looking at the edge's copy when the lane has answered. The news of a new battle can arrive just in between.
