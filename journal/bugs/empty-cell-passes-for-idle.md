# A cell whose mounts had failed passed for idle, or for safe to carry

- **Found by** a model-made test of the operator's tools.
- **Showed:** `--remove` gave up a running battle with a counted gift. `--carry-folders` passed too, and the old machine later posted a second result.
- **Cause:** the checks took a cell whose members were all empty for a new one, which holds nothing.
- **Fix:** no check exempts such a cell. Nor is any other cell idle while a stage cell is empty.
- **Test:** `CellView.ACellWhoseMountsHaveAllFailedIsNotIdle`, which failed before, and `tests/bugs/operator/empty-cell-is-carried.py`.
- **Cost:** removing or moving a cell that was never founded takes `--unchecked`.
