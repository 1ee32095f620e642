# A loss of chunks parted a restarted member from its cell

- **Found by** a model-made test of replicas, on real processes.
- **Showed:** the stage crashed and lost chunks, and its leader was restarted over 20 s later. Segments from long after the crash then had other bytes.
- **Cause:** `LoseChunk` found the chunk's seat and its dependants in `streamed`, which an outline leaves out. A replay found neither.
- **Fix:** the leader names the seat, and the first chunk that does not need the lost one. See [the decision](../verdicts-by-queues.md).
- **Tests:** `MembersAgree.FromASnapshotOrAnOutlineAfterAnyEntry`, which failed without the fix.
