# A draining edge passed for one that takes votes

- **Found by** a model-made test of votes.
- **Showed:** with one edge draining and the other dead, the clock ran on, and up to 378 of 390 timely votes were `closed` under `exact`.
- **Cause:** any word from any edge kept the clock running.
- **Fix:** while some edge drains, only the home's other edges count. Voters whom an edge has sent away are also awaited, which covers a stage whose file lacks the drain.
- **Test:** `Witnesses.NoneDrains`.
- **Cost:** while an edge drains, a stage asks the home's edges for a sign of life each second.
