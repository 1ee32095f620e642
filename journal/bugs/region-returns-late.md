# After a short isolation, a region's viewers were live too late (partly open)

- **Found by** a model-made check of [the fix for long isolations](../regions.md#bridges-first).
- **Showed:** after each of six cuts of 3 s, the last viewer was 0.25 to 0.38 s too late.
- **Cause:** every renewed link to another region held pictures back for seven round trips, so that bridges could cross first. A short gap needs few bridges.
- **Fix:** only a link that was down for over 5 s does so.
- **Measured:** 34 of 36 cuts were within the limit, by up to 0.52 s. The others were 19 and 45 ms late. Cuts of 20 s had 1.35 s to spare.
- **Test:** `tests/bugs/regions/region-returns-late.mjs`, which held in 12 runs of 12. It keeps its mark, since single cuts still miss the limit.
- **Left:** TCP's slow start. Cuts of other lengths, a loss of power and new viewers were not run again.
