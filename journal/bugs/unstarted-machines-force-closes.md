# Machines that had yet to start forced closes

- **Found by** a model-made test of the operator's tools.
- **Showed:** with 24 new machines in the fleet file, one restart made half of the battles `forced`.
- **Cause:** the close took only the five edges nearest a battle's home as witnesses.
- **Fix:** if none of those works, and none has served the battle, its serving edges stand in.
- **Test:** `Close.TakesItsOwnEdgesAsWitnessesIfThoseOfItsHomeNeverServedIt`.
- **Cost:** none.
