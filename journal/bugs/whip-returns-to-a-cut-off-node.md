# A WHIP host was sent back to the node that had lost the stage

- **Found by** a model-made test of the call and the hosts' connectors.
- **Showed:** 19 offers in 40 s all went there.
- **Cause:** the edge passes a node over only if it refuses, and it did not.
- **Fix:** the gate refuses a host whom it has sent away, while that shard is out of its reach. See [One gate](../one-gate.md).
- **Test:** stage: `Each/IngestDoors.ANodeThatAloneHasLostTheStage*`.
