# Behind nginx, a gift that was sent once and refused was in the final

*Since 0.9.0, [conditional calls](../conditional-calls.md) have replaced this fix and most of its tests.*

- **Found by** a model-made test of the clients and connectors.
- **Showed:** one edge of two is paused. Gifts come just before their battle's creation, and are answered `unknown_battle`, which says that the attempt was not taken. The edge wakes, and about half of them count. Viewers' votes for a guest before her seating did the same.
- **Cause:** nginx made two attempts of the caller's one. The second edge spoke only of its own.
- **Fix:** nginx writes a request's headers once for all of its attempts, so an edge cannot see that it is the second. It hands a vote back before it refuses it with 403 or 404. The next pass has `$upstream_bytes_sent`, which shows whether another edge got a copy. If so the answer is `unavailable`. An edge that could not be reached got none.
  A `close`, `end` or `take-down` before the creation had the same fault, and has the same fix. Other commands are held back by their fence.
- **Tests:** `tests/bugs/clients/refused-gift-counts-behind-nginx.mjs`, `refused-close-applies-behind-nginx.mjs` and `Door.BehindAProxyAVoteIsRefusedOnlyIfNoOtherEdgeHasIt`.
- **Cost:** such a refusal passes nginx twice. The recipe has a new line, and without it the answers are as before.
- **Not taken:**
  - Dropping a vote whose caller has gone. If every edge was paused, that loses a timely vote which an edge has read.
  - No second attempt for votes in nginx. One hung edge would then fail its share of all gifts.
