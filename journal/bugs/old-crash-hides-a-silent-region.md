# An old crash kept the close from waiting for a region

- **Found by** a model-made test of regions.
- **Showed:** three timely votes missed the result, and the other host won.
- **Cause:** the quarter of a region's voters was taken of all whom it had ever lost.
- **Fix:** [the rule for regions](cut-region-hides-new-voters.md) has no quarter any more.
- **Test:** `Regions.ACloseAwaitsAnIsolatedOneThatOnceLostAnEdge`.
- **Cost:** the same.
