# The first edge with segments again drew viewers from the others

- **Found by** `Starved.NothingIsPassedRound*`, in 1 of 84 reshuffles.
- **Showed:** after all edges had lost the mixers, a viewer moved to an edge that was no better.
- **Cause:** an edge withholds Ready for 0.5 s after an outage, in which the others ask again. It counted from its last refusal, which can be 0.3 s before the outage's end.
- **Fix:** it counts from its first segment.
- **Test:** `Starved.TheFirstEdgeWithSegmentsAgainDrawsNoViewerBeforeTheOthersHaveAskedAgain`.
- **Cost:** such an edge says Ready up to 0.3 s later.
