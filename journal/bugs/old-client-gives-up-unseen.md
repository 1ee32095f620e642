# A client of 0.9.0 that had given up a vote passed for heard

- **Found by** a model-made review of [the same fix for today's client](given-up-vote-clears-its-voter.md).
- **Showed:** three viewers with the released JavaScript client voted under a lapsed token, and then got a token that could not vote there. Their timely votes missed the result, which had 0 unheard.
- **Cause:** the new token's `forbidden` made the edge forget the vote. The client then tried its earlier token, and gave up. It has no message that says so.
- **Fix:** the edge can see it coming. For a voter without a visit, `forbidden` leaves the vote open if the token may not vote in the battle, or if the vote was told to retry under another `sub`.
  Such a voter is not cleared while its NewToken is put off either, since it holds its votes back then.
- **Tests:** "a client of 0.9.0 that gives up a vote..." in `tests/integration/new-tokens.test.js`, which takes that client from the history, and `AVoterWithoutAVisit.*`.
- **Cost:** such a voter is also unheard if the earlier token did settle the vote, or if it votes anew after signing out.
