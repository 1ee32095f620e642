# The JavaScript client called a vote `forbidden` that had counted

- **Found by** a model-made test of the clients.
- **Showed:** an app began as a spectator, signed in with an expired token and repeated a vote. The answer was `forbidden`, though the vote was in the result. If its first sending had been lost, it missed an `exact` result with nobody unheard.
- **Cause:** the vote went out right behind NewToken. The edge refused that token, and judged the vote by the spectator's. The client took that for the verdict, as it passed over such answers only after `rate_limited`.
- **Fix:** while the edge has called the newest token `unauthorized`, `forbidden` is no verdict. The vote waits for the `token` listener, as the manual says.
- **Test:** "a vote behind a token that the edge refuses..." in `tests/integration/new-tokens.test.js`, which got `forbidden` without the fix.
- **Cost:** without a `token` listener, such a vote stays open until `setToken` or `close`.

## With good tokens too

The same test got `forbidden` for a counted vote in 89 of 90 battles. A spectator on a thin rung switched far over its limit, signed in and voted. The edge put the token off, and its refusal of the spectator's vote waited behind the bitrate cap. A second later the client sent both again, and took that old answer for the new one's.

Votes now get new tags whenever a token is shown again, as they did when it was replaced. The test is "a late refusal of a spectator..." in the same file, which failed 3 of 3 runs without that.

## The first fix held back `forbidden` for good

A model-made test of clocks had an edge refuse a valid token for a moment. The app gave the same token again, so no NewToken was sent and no yes came. Five later votes beyond the limit were still open after 15 s.
A viewer that has shown no NewToken now takes `forbidden` as it comes, since its edge can go by no older token. The test is "a passing refusal..." in `tests/web/dead-tokens.test.js`.

## What is left

The same test set three tokens within 20 ms, the last one expired, and voted. The vote was `forbidden` in 2 to 4 of 10 battles. By the code, the edge holds a yes until the roster has the seat but refuses at once, so an older token's yes can come last.
No fix was run. Waiting for a yes to every token would hold back `forbidden` for good, since a refused token gets none. The edge would have to answer in order. "A late yes..." in the same file is expected to fail.
