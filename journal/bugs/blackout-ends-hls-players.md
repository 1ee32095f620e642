# A blackout of a few seconds ended HLS players

- **Found by** a model-made test of the clients, while it tried [the fix for frozen playlists](cut-edge-freezes-playlist.md). It was never released.
- **Showed:** after 6 s without links between the nodes, ffmpeg had exited, at an edge and behind nginx. Release 0.5.0 played on.
- **Cause:** every edge took itself for cut off and answered 503, at which ffmpeg gives up.
- **Fix:** a cut-off edge holds the request until it is back, for up to 20 s. It answers 503 at once only to the nginx recipe, which has other edges to try. If all say so, the recipe asks once more and waits.
- **Tests:** `Hls.APlaylistWaitsForAnEdgeThatIsCutOff` and `tests/bugs/clients/blackout-ends-hls-players.mjs`.
- **Cost:** a player gets an error after 20 s, where 0.5.0 repeated the old list for ever. Repeating it would break the promise that a playlist does not outlast a take-down.
- **Failed attempt:** at first the wait ended when the stream gave up on its sources, after about 13 s.
