# The close did not wait for a region of HLS voters

- **Found by** a model-made test of regions.
- **Showed:** 12 timely votes that edges had read missed an `exact` result.
- **Cause:** the rule for regions saw only voters on sockets.
- **Fix:** edges report that they serve HTTP, and [such a region is awaited](cut-region-hides-new-voters.md).
- **Test:** `Regions.ACloseAwaitsAnIsolatedOneThatHadNoVoterOnASocket`.
- **Cost:** the loss of an edge with HLS viewers in the grace also delays the close by 4.5 s.
