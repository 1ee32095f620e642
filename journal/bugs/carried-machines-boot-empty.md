# Carried machines that booted empty split their cell

- **Found by** a model-made test of the operator's tools.
- **Showed:** two machines of three were moved with `--carry-folders`, and [their folders renamed](carried-machine-returns.md). They booted again before the third had the new file. The webhook got `exact` [10, 0] from them, and `exact` [10, 500] from the new fleet.
- **Cause:** the two empty members copied the cell from the one that stayed, as after the loss of two disks. They were then a majority of the old cell, and the third was part of one of the new.
- **Fix:** the runbook and the command have the old machines' fleet files renamed, so that they cannot start. No node can tell this from two replaced disks, since none of the three knows of the move yet. [A later fix](carried-folder-is-not-renamed.md) made the rename needless while the members run.
- **Test:** `tests/bugs/operator/carried-machines-boot-empty.py`, which does what the command says.
- **Cost:** one more step.
