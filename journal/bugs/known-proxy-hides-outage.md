# A proxy hid an outage from the close

- **Found by** the close's design, and shown by a model-made check of clients' records.
- **Showed:** with no client reaching nginx across zero, 144 of 558 timely votes were `closed` under `exact`.
- **Cause:** the proxy's TCP acknowledged what its clients never got.
- **Fix:** a WebSocket pong comes only from the client. Behind a proxy, a stream that ends without a close frame is no goodbye. See [hearing-the-voters.md](../hearing-the-voters.md).
- **Test:** `Voters.WhoAreCutOffHoldTheCloseHoweverFewEachEdgeHas`, and `tests/bugs/record/proxy-hides-outage.mjs`.
- **Cost:** see that page.
