# After a minute of lost packets, the player stayed dark for 20 to 50 s more

- **Found by** a model-made test of the pages in Chromium.
- **Showed:** with one origin, and an old connection that died in the outage, the picture came 21 to 25 s after an outage of 64 s, and 49 s after one of 100 s.
- **Cause:** after six attempts, each first asks its edge over HTTP. Chromium goes on dialling for a request that was given up, at TCP's growing pauses, and six of those take all of an origin's slots.
- **Fix:** while such requests hang, one WebSocket is dialled for 8 s at a time. When it opens, attempts are blind again. Blind attempts at every turn would bring on Chromium's delay of failing WebSockets.
  After 48, 64 and 100 s the picture then took 2.4, 2.1 and 3.2 s.
- **Test:** `tests/web/scout.test.js`.
- **Cost:** one more connection at the end of a long outage. HTTP requests to that origin still wait for a slot.
