# A viewer who was over its limit and renewed its token counted as unheard

- **Found by** a model-made test of the timed close.
- **Showed:** with no fault, its tap resolved as `retry` in place of `forbidden`, and the result stated it as unheard. No vote was lost.
- **Cause:** the client took every `forbidden` back to the vote's earlier token. That had lapsed, so the client [gave the vote up](given-up-vote-clears-its-voter.md).
- **Fix:** the refusal is final if all the vote's tokens have the same rights, since an earlier one would get the same answer.
- **Test:** "a vote beyond the limit is forbidden after a renewal too..." in `tests/integration/new-tokens.test.js` was seen to fail.
- **Cost:** none.
