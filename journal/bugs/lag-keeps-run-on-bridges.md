# In a lag, a run stayed on bridges, or its edge went quiet

- **Found by** `BackToLive.WhileEachBridgeTakesLongerToFetchThanItLasts`, which failed in 3 reshuffles of 12.

## Waiting for a bridge

- **Showed:** a run got bridges for 2.5 s, though its edge had each picture in time.
- **Cause:** a lag leaves a cut's age in doubt, so a bridge is old enough only well after its picture has been passed over. The run waited for it, and by then had passed over the next picture.
- **Fix:** until its bridge may go, a picture that can still be shown goes in its place.
- **Test:** `Delivery.ARunThatHasBridgedInALagDoesNotWaitForEachBridgeToBeOldEnough`.

## A quiet edge

- **Showed:** a resumed viewer got no Hold, and left for a colder edge.
- **Cause:** an edge with a late stream counts as starved once it has heard no relay or mixer for 120 ms. Links to slow machines are pinged more rarely than that.
- **Fix:** that wait grows with the measured round trip, as the links' own do.
- **Test:** `Delivery.AnEdgeThatHearsItsUpstreamsLateIsNotStarvedByAColdJoin`.
- **Cost:** behind a slow link, a starved edge goes quiet after up to 1 s.

## What remains

The first test failed in 3 of 366 cases afterwards. In one, each bridge was fetched only when its picture had grown too old. In two, pictures of 1 s took over a second through a link's first window, so the edge was starved by right.
