# An edge that was back for a moment ended the wait for its voters

- **Found by** a model-made reading of the close, and then shown in the simulator.
- **Showed:** an edge died before zero, was back for 2 s, and failed again. Its five voters, a minority, were left behind under `exact`.
- **Cause:** the wait ended 4.5 s after the edge was first heard again, whatever had become of it since.
- **Fix:** it must be heard through those 4.5 s, in one life.
- **Test:** `LostEdge.ItsVotersAreAwaitedThoughItWasBackForAMoment`.
- **Cost:** none known.
