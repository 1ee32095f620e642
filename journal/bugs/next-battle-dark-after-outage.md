# After a dark minute, the next battle's picture comes 20 s late (open)

- **Found by** a model-made test of the fix for the slow return after a dark minute.
- **Showed:** behind one name, with a next battle that had begun during an outage of 60 or 64 s, the picture took 20 to 27 s in five runs of six. The limit is 8.
- **Cause,** by reading: the scout brings the WebSocket back, but six requests that were given up still hold the origin's HTTP slots, and a new battle needs HTTP.
- **Not tried:** making no further request while the scout is out. The scout's SYNs are up to 4 s apart, which would break the limit for outages of 10 to 20 s unless it dials more often.
- **Test:** `tests/bugs/pages/next-battle-dark-after-outage.mjs`, which is expected to fail.
