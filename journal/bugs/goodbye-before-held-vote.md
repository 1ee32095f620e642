# The JavaScript client said Leave while it held a vote back

- **Found by** a model-made test of the close.
- **How it showed:** a vote that waited for a NewToken was never sent, and the result had 0 unheard voters.
- **Cause:** Leave tells the edge that it has all votes, and the client sent it regardless.
- **Fix:** each vote notes whether it has gone out. Leave waits for all, `close` goes without it, and an Echo says that votes are held.
- **Test:** "no Leave overtakes a vote..." in `tests/integration/new-tokens.test.js`, and `tests/conformance/visits.txt`.
- **Cost:** a viewer who closes the player with such a vote is counted as unheard. The vote itself is not sent.
- **The page's own Leave:** a trial showed that Firefox drops what is sent on `pagehide`, and delivers what is sent on `beforeunload`. So the player leaves then too, and joins again if it is still there after a second. A cancelled navigation costs that second of picture.
