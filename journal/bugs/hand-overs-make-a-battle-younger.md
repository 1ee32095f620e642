# Each hand-over made a battle younger, and its close later

- **Found by** `HandOvers.DoNotAddUpToALateClose`, which had passed only by its seed: it failed 7 of 25 reshuffles on 0.11.0.
- **Showed:** with a lag of 20 ms and 22 changes of the lead, the close came 240 to 490 ms late, for a limit of 440.
- **Cause:** a new leader reckoned the battle's creation from the newest cut's proposal, which it dates late by the way that the entry took. It then logged ages by that, so each change cost 21 ms for good.
- **Fix:** each member keeps its own earliest reckoning. The close then came 190 to 341 ms late in 25 reshuffles. A first guess, that a successor counts the grace from too late a moment, was built and changed nothing.
- **Tests:** that test.
