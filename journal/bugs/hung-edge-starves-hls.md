# One hung edge starved HLS players behind the nginx recipe

- **Found by** a model-made test of the clients.
- **Showed:** with one edge of three paused, ffmpeg got 10% of the frames and hls.js 60%, for as long as it hung.
- **Cause:** the recipe never remembered a failed edge, so a third of all playlists and segments waited 2 s for it.
- **Fix:** players have an upstream of their own, in which an edge that fails is left out for 10 s. Each edge is also a backup that never counts as down, so a stall that fails them all leaves things as they were.
- **Test:** `tests/bugs/clients/hung-edge-starves-hls.mjs`. Both players now get all frames.
- **Cost:** one request in 10 s still waits 2 s. A stall that times out at only some edges moves their HLS requests to the others for 10 s.
- **Not tried:** `least_conn`. It avoids an edge only while a request waits there, which does nothing for a lone player.
- **Open:** [another battle's failures bring the hung edge back](failing-battle-brings-back-hung-edge.md).
