# Old footage aired after Stop

- **Found by** a model-made test of the hosts' page.
- **Showed:** she stopped while her path was stalled. When it moved again, viewers got half a second of her.
- **Cause:** the edge took chunks of any age, and the connection's end came only behind them.
- **Fix:** after a gap of 2 s the edge holds the newest chunk for 200 ms, and the connection's end drops it.
- **Test:** `Feeds.WhatAStalledPathHasKeptIsShownOnlyIfTheHostHasNotStopped`.
- **Cost:** a host who returns on the same connection after such a gap is seen 200 ms later.

That missed a path that gives its kept bytes out slowly. Chunks carry no time, but a pong comes behind all that the path has kept, and none comes once she has closed. So the edge now also pings her, and holds the chunk until she answers.
`Feeds.WhatAStalledPathGivesOutSlowlyIsNotShownOnceTheHostHasStopped` shows it. A host's client must now answer pings, as RFC 6455 demands. A gateway that answers them itself leaves only the 200 ms.
