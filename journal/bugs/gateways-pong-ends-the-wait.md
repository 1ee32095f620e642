# Clients without a visit lost timely votes behind a proxy

- **Found by** a model-made comparison of 0.11.0 with 0.10.0.
- **Showed:** six were cut off behind a gateway that answers pings, or behind a proxy that stopped with the code 1000. None was awaited.
- **Cause:** [the rule that took their reports](gateway-pong.md) in place of pongs was deleted with the code for old nodes. And only the code 1001 was suspected of being a proxy's.
- **Fix:** in a close, such a client that reports is heard by its report of a later segment. It is still never cleared. Any close frame is its goodbye only once another socket has outlasted it.
- **Test:** sim: `OwnWord.OfAClientWithoutAVisitIsNotAGatewaysPong`, `BehindAProxy.ClientsWithoutVisitsAreAwaitedIfItStopsWithTheirOwnCode`.
- **Cost:** one that sends no reports either cannot be told from its gateway. It is counted, and not awaited.
