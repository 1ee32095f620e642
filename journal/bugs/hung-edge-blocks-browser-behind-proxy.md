# Behind one name, a browser could not get past a hung edge

- **Found by** a model-made test of the clients and commands.
- **Showed:** in Chromium, a vote whose first dial met a hung edge took over 4 s, and last-moment votes missed an `exact` result.
- **Cause:** a browser has one WebSocket connecting to an address at a time. The client kept its older attempt for 4 s, and the newer ones queued behind it.
- **Fix:** beside an attempt to the same origin, the client asks that edge over HTTP, and gives the older attempt four times the time that takes. Always giving it up was rejected: a long path might never connect.
- **Test:** `one-origin.test.js`.
- **Cost:** one small request for each such attempt.
