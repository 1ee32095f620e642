# A stage crashed at every start after `--accept-loss`

- **Found by** a model-made test of storage.
- **Showed:** one bit flipped in the entry after a stage's snapshot, in a cell of one. After the runbook's repair the node died of SIGSEGV whenever it began to lead.
- **Cause:** a snapshot on disk leaves out the window of cuts, which later entries rebuild. With those given up, the voting clock read the newest of no cuts.
- **Fix:** the clock starts from an unknown cut, and the next one tells it the rest. Keeping the newest cut in the snapshot was rejected, since snapshots of earlier releases have none.
- **Test:** `tests/bugs/storage/accept-loss-crash-loop.py`, which 0.4.0 fails.
- **Cost:** none.
