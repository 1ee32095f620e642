# A tally cell with one lane that waited still got new battles

- **Found by** a model that read the code.
- **Showed:** the stage chose it beside a sound cell, and told edges that it had room.
- **Cause:** one lane with a leader counted for the cell.
- **Fix:** the stage prefers a cell in which every lane has a leader, and reports room only for such a cell.
- **Test:** `LaneChoice.AvoidsACellOfWhichOneLaneHasNoLeader`, which failed before.
- **Cost:** during an election, new battles go to the stage's other tally cell.
