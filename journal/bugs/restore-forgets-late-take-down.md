# A restored stage forgets a take-down that came after the close (open)

- **Found by** a model-made test of restores.
- **Showed:** after the restore, the battle was in its result phase again.
- **Cause:** a lane keeps only how its battle was first closed.
- **Fix:** none was tried.
- **Test:** `tests/bugs/storage/restore-forgets-late-take-down.py`, which is expected to fail.
- **Cost:** none.
