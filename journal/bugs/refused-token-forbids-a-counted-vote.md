# The JavaScript client called a vote `forbidden` that had counted

- **Found by** a model-made test of the clients.
- **Showed:** an app began as a spectator, signed in with an expired token and repeated a vote. The answer was `forbidden`, though the vote was in the result. If its first sending had been lost, it missed an `exact` result with nobody unheard.
- **Cause:** the vote went out right behind NewToken. The edge refused that token, and judged the vote by the spectator's. The client took that for the verdict, as it passed over such answers only after `rate_limited`.
- **Fix:** while the edge has called the newest token `unauthorized`, `forbidden` is no verdict. The vote waits for the `token` listener, as the manual says.
- **Test:** "a vote behind a token that the edge refuses..." in `tests/integration/new-tokens.test.js`, which got `forbidden` without the fix.
- **Cost:** without a `token` listener, such a vote stays open until `setToken` or `close`.
