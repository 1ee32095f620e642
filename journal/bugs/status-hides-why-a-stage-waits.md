# `status` hid why a stage cell waits

- **Found by** a model-made test of the operator's tools.
- **Showed:** a cell of one that had lost entries waited for "the gifts of recent finals from another member", and never said "have lost entries". In a cell with folders of two histories, only the live member complained, of its results. Each reason was printed twice.
- **Cause:** a replica named what made it unfit before it looked for a log without a leader. The result store's checks need a leader, so they never ended.
- **Fix:** a log without a leader is named first, and a node gives each reason once.
- **Test:** `tests/bugs/operator/status-hides-why-a-stage-waits.py`, also with `WAY=damage`.
- **Cost:** a member whose result store is slow says so only once its logs have leaders.
