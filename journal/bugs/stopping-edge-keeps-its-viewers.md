# A stopping edge that got no segments sent no Goodbye

- **Found by** a model-made test of the operator's tools.
- **Showed:** when a fleet of one machine stopped, 7 to 10 of 20 viewers were told nothing, and the stop took 10 s in place of 2.
- **Cause:** a Goodbye waited for the next segment or Hold, and such an edge sends neither.
- **Fix:** a run that gets neither is sent on as soon as its turn has come.
- **Test:** sim: `AStoppingEdge.ThatGetsNoSegmentsStillSaysGoodbye`.
- **Cost:** none.
