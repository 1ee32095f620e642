# A Leave cleared its voter before the last of its first votes was decided

- **Found by** reading [the fix for a first vote and a Leave](vote-and-leave-is-unheard.md), which had caused it. The simulator then showed it.
- **Showed:** two voters each sent two votes and Leave to an edge that lacked the battle. The second vote was for a guest who was being seated. The tally and then the edge failed, both second votes were missing, and the result stated one unheard voter.
- **Cause:** each such vote starts a clearing when it sets out for the tally. The second vote awaited a newer copy of the battle, so it counted as later than the first one's clearing, which did not wait for it.
- **First try:** such a clearing voided its socket's earlier ones, by their times. A model-made test found two holes on real processes, whose clock moves within a turn while the simulator's does not.
  Even a single vote set out some microseconds after its own clearing, so that waited for nothing. And a socket's second visit voided the first one's clearing, which left a voter unheard with no fault.
- **Fix:** no times are compared. A vote that came before its battle holds up all of that battle's clearings at its edge until it is answered, as other votes hold up the later ones.
- **Tests:** `OwnWord.ThatCameWithFirstVotesAwaitsTheLastOfThem` and `tests/bugs/record/leave-clears-before-its-first-vote.mjs` were seen to fail.
- **Cost:** one more small allocation for such a vote.
