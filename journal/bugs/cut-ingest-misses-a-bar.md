# After an ingest node's outage the rematch aired a blanking

- **Found by** a model-made test of the clients.
- **Showed:** 3 s of picture and sound, with the bar and the battle's end inside an outage of 3.5 to 12 s.
- **Cause:** the news of the bar was lost with the link, and an ended battle answers only `ended`.
- **Fix:** a battle that the node has lost touch with counts as barring her, for 5 s from when another could get her. See [A bar belongs to the device](../bars-outlast-battles.md).
- **Test:** stage: `Bars/Lifting.KeepsAnEncodersBacklogOutOfTheNextBattleAfterItsNodesOutage`.
