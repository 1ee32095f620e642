# Chromium's own HLS player died if it opened a battle in its first second

- **Found by** a model-made test of the clients.
- **Showed:** a plain `<video>` that was opened just after the create failed with `DEMUXER_ERROR_COULD_NOT_PARSE`. hls.js and ffmpeg played.
- **Cause:** the playlist had one or two segments, and that player needs three.
- **Fix:** the request first fetches the third segment. If that does not come in time, it gets the short list as before.
- **Tests:** `Hls.ANewBattlesFirstPlaylistHasThreeSegments` and `tests/bugs/clients/early-join-ends-chromes-hls.mjs`.
- **Cost:** the first playlists of a battle wait for up to two segments.
- **Failed attempt:** asking again on a timer hung a test whose clock runs only while the edge fetches.
