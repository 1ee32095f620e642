# `inspect` called a machine's full data folder empty

- **Found by** a model-made test of the operator's tools.
- **Showed:** `duelcast inspect /var/lib/duelcast` printed "empty" and exited 0, also with `--accept-loss`.
- **Cause:** it takes a node's folder, and ignored subfolders.
- **Fix:** a folder without logs whose subfolders have some is refused, with their names.
- **Test:** `tests/bugs/operator/inspect-calls-full-folder-empty.py`.
- **Cost:** none.
