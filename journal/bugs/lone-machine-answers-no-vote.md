# An edge that doubted its bans answered no vote

- **Found by** a model-made test of [the fix for banned viewers](banned-viewer-votes-on.md), which had caused it.
- **Showed:** a machine with its own stage and tally lost all others. It answered 30 of 30 votes 503 for as long as that lasted, though they counted. After a stall of half a second, an edge did the same for a moment.
- **Cause:** while an edge may have missed a ban, it kept each vote for the stage's word and told its sender to retry. Each retry met the same doubt. One stalled lane had that effect on the votes for all others.
- **Fix:** the sender waits for the stage's word too, and then gets the lane's answer. Only if the stage is silent is it told to retry.
- **The same mistake:** a vote that waited for the stage was not in its edge's mark, so a close could pass it. Now it is.
- **Test:** `AKeptVote.IsNotToldToRetryIfItsEdgeOnlyDoubtsItsBans`.
- **Cost:** such a vote takes up to 0.1 s longer than others. At an edge that is cut off, its `retry` can take 2 s.
