# HLS players that opened just after a stage's outage stayed black

- **Found by** a model-made test of real video under faults.
- **Showed:** for 7 s after a cell's restart, a playlist began with up to 28 gaps. hls.js hung without an error, and Chromium's own player failed.
- **Cause:** every list began 7 s back, whatever was lost, and players start near its beginning.
- **Fix:** what is gone leaves the list, and the request waits until three segments follow, as at a battle's start. That holds for known lists too, since a new player shares the list of those that are running.
- **Tests:** `Hls.APlayerThatOpensJustAfterARestartHasThreeSegments` and `AnIndexWhoseChunksAreLostIsNotListed`. hls.js and Chromium's player, both running and newly opened, played after a restart and after a stall of 20 s.
- **Cost:** the first playlist after a loss comes up to two segments later. It is then shorter than the three target durations of RFC 8216, which also forbids listing what cannot be had. With hls.js a running player seeks over a small hole.
