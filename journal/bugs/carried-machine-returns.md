# A machine whose folders were carried away posted a second, wrong final

- **Found by** a model-made test of the operator's tools.
- **Showed:** after `--replace --carry-folders` as printed, the final was `exact` [10, 500]. The old machine booted again and posted `exact` [10, 0].
- **Cause:** the runbook said to copy the folder and stop the machine. That left two whole copies of each cell, and the old one had its old fleet file, so it never heard of the other.
- **Fix:** the runbook and the command have the old folders renamed before the successors start. The old members then wait, as on empty disks. The nodes cannot do this alone, since a whole cell's copy has no one to ask.
- **Test:** `tests/bugs/operator/carried-machine-returns.py`, which does what the command says. It failed before.
- **Cost:** one more step.
