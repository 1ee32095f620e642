# hls.js did not resume after all edges were killed for 4 s

- **Found by** a model-made test of the clients.
- **Showed:** no picture 16 s after the edges were back, at an edge and behind the nginx recipe.
- **Cause:** the player's settings. By default hls.js 1.7.5 gave up 1 s after its first failed playlist. In a network namespace it also takes the browser for offline, and waits for a network for ever.
- **Fix:** none in the product, which serves the same addresses again. With more retries for playlists, hls.js played within 2 s of the edges' start. `docs/web-player.md` gives the setting.
- **Test:** `tests/bugs/clients/killed-edges-end-hls-js.mjs`, which runs the setting as printed. It fails with `CASE=defaults`.
