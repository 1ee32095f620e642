# After a short isolation, a region's viewers were live too late (partly open)

- **Found by** a model-made check of [the fix for long isolations](../regions.md#bridges-first).
- **Showed:** after each of six cuts of 3 s, the last viewer was 0.25 to 0.38 s too late.
- **Cause:** every renewed link to another region held pictures back for seven round trips, so that bridges could cross first. A short gap needs few bridges.
- **Fix:** only a link that was down for over 5 s does so.
- **Measured:** 43 of 45 cuts were within the limit, by up to 0.52 s. The others were 19 and 45 ms late. Cuts of 20 s had 1.35 s to spare.
- **Test:** `tests/bugs/regions/region-returns-late.mjs`, which held in 15 runs of 15. It keeps its mark, since single cuts still miss the limit.
- **Also:** the picture and the bridges asked again on timers of their own, so bridges could cross up to 0.3 s later. `Regions.AfterAnIsolationBridgesCross*` failed in 9 of 30 reshuffles. Streams from another region now ask again together. The runs above were made before that.
- **Left:** TCP's slow start. Cuts of other lengths, a loss of power and new viewers were not run again.

[The closing check](../closing-check-0.10.0.md) isolated a region for 45 s. In two runs of two, 3 to 5 viewers were live too late, and joins about 4 s after the return took up to 4.9 s. That was not traced.
