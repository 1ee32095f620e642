# A cut-off ingest node kept hosts out of the call

- **Found by** a model-made test of the call and the hosts' connectors.
- **Showed:** half of the joins ended as on another device.
- **Cause:** each dial waited 4 s at that node, and the page's repeats then ended each other with `displaced`.
- **Fix:** a dial makes the node ask others about that shard. Once it knows that it alone is cut off, it refuses at once, and the edge tries the next.
- **Test:** stage: `Each/IngestDoors.ANodeThatAloneHasLostTheStage*`.
