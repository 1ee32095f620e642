# A client that had given up a vote said that it had sent all

- **Found by** a model-made test of [visits](../visits.md), which had caused it.
- **Showed:** 3 timely votes missed an `exact` result with 0 unheard. Their token had lapsed, and the next could not take them over.
- **Cause:** the client forgot such a vote, and the new token's `forbidden` made the edge forget its refusal.
- **Fix:** Echo and Leave say that a vote of this visit was given up, and then clear nothing. An open vote from an earlier token counts as held back.
- **Test:** "a voter whose vote is given up..." in `tests/integration/new-tokens.test.js`, `AVisit.IsUnheardIfItHasGivenUpAVote`, and `FORGETS_A_VOTE` in `spec/roster.pml`.
- **Cost:** a page that closes just after a change of token, with a vote open, is unheard.
