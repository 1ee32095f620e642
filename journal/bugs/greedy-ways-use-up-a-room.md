# A few dozen greedy ways left a healthy battle no room

- **Found by** a model-made reading of the code and the journal.
- **Showed:** in a room of a million, ways that turned greedy one after another used it all up. It was computed, and then shown in a unit test.
- **Cause:** each took a fifth of what was free, so the rest fell geometrically.
- **Fix:** the fraction shrinks with what is free, so the rest falls only as one over the number of greedy ways. Counting the greedy holders would have needed state in every room.
- **Test:** edge: `FairRoom.HasRoomForAHealthyWayAfter150HaveTurnedGreedyInTurn`.
- **Cost:** beside one greedy way, another's share is about a seventh smaller. Each way still gets one batch, so about 200 fill a room of a million by batches of 50. We had first expected thousands. A steeper rule would reach about 400, and cost healthy ways more.
