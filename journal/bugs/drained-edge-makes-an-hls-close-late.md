# A planned stop of an edge made HLS closes 7 s late

- **Found by** a model-made test of [the wait for HLS players](hls-voters-stay-behind.md), which brought it.
- **Showed:** an edge behind a proxy was drained and stopped. No player stalled, and each close was 7.0 s late.
- **Cause:** any life that ended while it served playlists passed for a stall.
- **Fix:** one that has stopped in good order does so only if no other edge served playlists from then on.
- **Test:** sim: `HttpAudience.OnHlsIsNotAwaitedAfterAnEdgeHasStoppedInGoodOrder`.
- **Cost:** players that address such an edge directly, while others use another, are not awaited after its restart.
