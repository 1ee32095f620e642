# `duelcast vote --id` counted each repeat

- **Found by** a model-made test of the commands.
- **How it showed:** under `free_votes_per_viewer`, three calls with one ID gave 3 points.
- **Cause:** each call signed a token with a random `sub`.
- **Fix:** the `sub` is made from the vote's ID.
- **Test:** "under a limit, `duelcast vote --id`..." in `tests/integration/new-tokens.test.js`.
- **Cost:** none.
