# A held-up StartFeed took the seat from a newer device

- **Found by** reading the fix of [its neighbour](unconnected-phone-takes-seat.md).
- **Showed:** in a test, a first StartFeed that came 10 s late displaced the device in use.
- **Cause:** it ranked by its arrival.
- **Fix:** one that comes 5 s or more after the edge's Ready ranks by that Ready.
- **Test:** `Feeds.AFirstStartThatWasHeldUpRanksByTheTimeOfItsWelcome`.
- **Cost:** a client that opens its connection long before the host's tap loses to a device that went live in between.
