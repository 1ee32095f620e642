# A new token turned a counted vote into `forbidden`

- **Found by** a model-made test of the clients and commands.
- **Showed:** an app moved on to another battle with a vote open. It was told `forbidden`, and the final had the vote.
- **Cause:** open votes were resent under the new token, and the first lasting answer won.
- **Fix:** they get new tags, and one that is then `forbidden` is settled under its earlier tokens, on a socket of its own. If those have lapsed, the verdict is `retry`. Holding NewToken back was rejected: it delays the Join, and a reconnection has only one token.
- **Test:** `new-tokens.test.js`.
- **Cost:** a further socket while such a vote is open. A vote that was under way at a renewal may be answered `already_counted`.
