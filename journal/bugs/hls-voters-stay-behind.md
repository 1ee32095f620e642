# HLS voters stayed behind after an outage, and lost their last votes

- **Found by** a model-made test of the core under faults.
- **Showed:** after 5 s without their edge or mixer, hls.js played on 5.4 to 6.8 s behind. Taps at 0:01 were `closed` in a punctual, `exact` result.
- **Cause:** a calm player already uses 3 to 4 s of the grace, and never makes up for a stall. The close forgot a fault after 4.5 s.
- **Fix:** once a playlist has stood still, an edge with players was paused, or one was lost, the close waits up to 7 s for the players who have not signed off. The first two signs travel in marks, from format 12 on.
- **Test:** sim: `HttpAudience.OnHlsIsAwaited*`.
- **Cost:** a large HLS audience always has one who never signs off, so such a close is 7 s late. We also tried a wait of 0.75 s with no fault, and dropped it: it would delay nearly every HLS battle.
