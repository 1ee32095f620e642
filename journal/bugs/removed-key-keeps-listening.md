# A removed platform key went on listening to the call

- **Found by** a model-made test of the call and the hosts' connectors.
- **Showed:** the connection followed into battles that were created after the removal.
- **Cause:** the ingest node did not know which key had opened it.
- **Fix:** a dial has a mark of the key, in a field that 0.11.0 ignores for a moderator. One from an edge of 0.11.0 ends when any platform key goes.
- **Test:** stage: `Each/IngestDoors.ARemovedKeyEndsHerAndKeepsHerOut`, `IngestGate.AModerator*`.

Ending all moderators at each removal is not enough, since an edge with the old file lets the key in again. The mark was first a field of format 12, and a model-made test did just that before `finalize`.
