# One broken link and one clean restart stopped a cell

- **Found by** a model-made test of the operator's tools, on real processes.
- **Showed:** members 2 and 3 cannot reach each other, and member 1 restarts cleanly. All three ran, and the cell had no leader after 30 s.
- **Cause:** member 1 heard both, so it took them for a majority and left no bequest.
- **Fix:** that of [dies-during-clean-stop](dies-during-clean-stop.md).
- **Tests:** `CleanRestart.ACellGoesOnThoughTheOthersCannotReachEachOther` and `tests/bugs/operator/restart-beside-a-cut-link.py`.
