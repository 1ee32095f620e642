# A removed platform key went on listening to the call

- **Found by** a model-made test of the call and the hosts' connectors.
- **Showed:** the connection followed into battles that were created after the removal.
- **Cause:** the ingest node did not know which key had opened it.
- **Fix:** from format 12 a dial has a mark of the key. Before that, such a connection ends when any platform key goes.
- **Test:** stage: `Each/IngestDoors.ARemovedKeyEndsHerAndKeepsHerOut`, `IngestGate.AModerator*`.

Ending all moderators at each removal is not enough for good: an edge with the old file could let the key in again.
