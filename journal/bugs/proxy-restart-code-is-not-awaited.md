# A proxy that stopped with another code than 1001 was not awaited

- **Found by** a model-made test of the timed close. Release 0.9.0 has it.
- **Showed:** with the code 1012, all 12 timely votes missed an `exact` result. Their voters were unheard.
- **Cause:** every other code counted as the viewer's goodbye.
- **Fix:** a client with a visit says Leave. Behind a proxy, its socket counts as broken if it ends without that.
- **Test:** `BehindAProxy.ACloseFrameWithoutLeaveIsAnOutage`.
- **Cost:** the close can wait for clients that show a visit and omit Leave.
- **Open:** clients of 0.9.0 end their own sockets in this way, so they are still not awaited.
