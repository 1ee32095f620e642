# After a dark minute, the next battle's picture comes 20 s late

- **Found by** a model-made test of the fix for the slow return after a dark minute.
- **Showed:** behind one name, with a next battle that had begun during an outage of 60 or 64 s, the picture took 20 to 27 s in five runs of six. The limit is 8.
- **Cause,** by reading: the scout brings the WebSocket back, but six requests that were given up still hold the origin's HTTP slots, and a new battle needs HTTP.
- **Rejected:** making no further request while the scout is out. The scout's SYNs are up to 4 s apart, which would break the limit for outages of 10 to 20 s unless it dials more often.
- **Fix:** Chromium keeps separate slots for requests with and without cookies. Once one of the connection's requests has hung, the next attempt first probes its edge with the kind that the app does not use, so the app's slots stay free. The picture then took 2.1 s.
- **A first attempt** only left the cookies out. That cured the edge's own page, but a page of another site never sends any, and a gateway may demand them.
- **Tests:** `tests/bugs/pages/next-battle-dark-after-outage.mjs` and `other-site-dark-after-outage.mjs`. The second took 19.7 s without the fix, and 2.0 s with it.
- **Cost:** one more connection and round trip after a request has hung. From another site that probe carries the edge's cookies, if it has any. A browser that blocks those may keep the old wait, which was not tried.
