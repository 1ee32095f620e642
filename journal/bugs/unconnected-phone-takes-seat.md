# A phone that never got through took the seat from the one in use

- **Found by** a model-made test of the pages, and by reading the fix of [its neighbour](old-phone-airs-in-next-battle.md).
- **Showed:** the host taps "Go live" without a network, gives up, and goes live on another phone. When the first one's network returns, it displaces the second.
- **Cause:** only FeedStarted gives a `since`, and a StartFeed without one counted as a choice made now.
- **Fix:** such a StartFeed says how long ago the choice was, from 5 s on. Tickets follow the stage's clock, so the edge ranks it by its ticket less that time.
  `duelcast host` at first counted from each battle and retry, which a model-made test found (`tests/bugs/clients/waiting-host-takes-seat.mjs`).
- **Test:** `Feeds.AFirstStartThatComesLateRanksByTheTimeOfItsChoice`, the trace "A first start that comes late says how long it has waited", and `tests/bugs/pages/unconnected-phone-takes-seat.mjs`.
- **Cost:** an optional last field in StartFeed. A first StartFeed that was sent and then held up in the network still counts from its arrival.
