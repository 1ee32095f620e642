# A Leave cleared its voter before the last of its first votes was decided

- **Found by** reading [the fix for a first vote and a Leave](vote-and-leave-is-unheard.md), which had caused it. The simulator then showed it.
- **Showed:** two voters each sent two votes and Leave to an edge that lacked the battle. The second vote was for a guest who was being seated. The tally and then the edge failed, both second votes were missing, and the result stated one unheard voter.
- **Cause:** each such vote starts a clearing when it sets out for the tally. The second vote awaited a newer copy of the battle, so it counted as later than the first one's clearing, which did not wait for it.
- **Fix:** such a clearing voids its socket's earlier ones.
- **Test:** `OwnWord.ThatCameWithFirstVotesAwaitsTheLastOfThem` was seen to fail.
- **Cost:** none was seen.
