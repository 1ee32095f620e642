# A tap counted twice when its page signed in

- **Found by** a model-made test of the close.
- **How it showed:** with `free_votes_per_viewer`, one vote and then `setToken` with another `sub` gave 2 points.
- **Cause:** under a limit each `sub` has vote IDs of its own, and the JavaScript client sent its open votes again under the new token.
- **Fix:** a vote stays with the `sub` that tapped it, and is settled on a connection of its own. If its token has lapsed, it passes to the new one only in a battle without a limit, and is otherwise `retry`.
- **Test:** "under a limit, a vote counts once..." and "a vote whose token has lapsed..." in `tests/integration/new-tokens.test.js`.
- **Cost:** one more connection while such votes are open, and the first vote after a change of `sub` waits for TokenAnswer.
- **The same kind:** a vote behind a NewToken that the edge put off or refused was cast under the old `sub`, and repeated under the new. Each connection now knows which tokens may be in force.
