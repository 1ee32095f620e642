# A slow first picture was dialled for ever

- **Found by** the simulator.
- **How it showed:** a viewer whose first segment took 2 s to cross its link never got one.
- **Cause:** it took the wait for silence, and began again at each edge.
- **Fix:** each connection that is left between Joined and its picture doubles the next one's wait, up to eight times. Counting bytes as they arrive would be more direct, but a browser's WebSocket shows only whole messages.
- **Test:** `OwnLink.AFixedSizeStartsThoughItsFirstPictureTakesTwoSeconds`, and a trace in `tests/conformance/racing.txt`.
- **Cost:** such a viewer still loses its first attempts.
