# A member with a full disk lost its vote over a clean restart

- **Found by** a model-made test of the operator's tools, on real processes.
- **Showed:** one member is dead, and another's disk fills. It is stopped, given room and started. The cell then waited for the dead one.
- **Cause:** a bequest had a digest of all that was in memory, so it needed a last sync.
- **Fix:** a bequest names what was promised: each log's synced end and its term. The heir must hold those entries, and takes the term as one in which it has voted. A disk with more, such as half a failed batch, will do.
- **Tests:** `CleanRestart.AMemberWhoseDiskWasFailingKeepsItsVote` and `tests/bugs/operator/full-disk-restart-loses-vote.py`.
- **Cost:** none. A stop no longer waits for a sync.
