# A proxy that stopped with another code than 1001 was not awaited

- **Found by** a model-made test of the timed close. Release 0.9.0 has it.
- **Showed:** with the code 1012, all 12 timely votes missed an `exact` result. Their voters were unheard.
- **Cause:** every other code counted as the viewer's goodbye.
- **Fix:** a client with a visit says Leave. Behind a proxy, its socket counts as broken if it ends without that.
- **Test:** `BehindAProxy.ACloseFrameWithoutLeaveIsAnOutage`.
- **Cost:** the close can wait for clients that show a visit and omit Leave.
- **Clients of 0.9.0** say no Leave. No page can send the codes 1011 to 1014, so those now count as broken for them too (`Sockets.AServersCloseCodeIsNoGoodbye`).
- **Open:** a proxy that stops with 1000, or with no code, sends just what such a client does when it goes (`BehindAProxy.ClientsWithoutVisitsAreAwaitedIfItStopsWithTheirOwnCode`).
