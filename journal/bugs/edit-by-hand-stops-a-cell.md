# `--edit` stopped a cell and exited 0

**Found by** a model-made test of the operator's tools.

**How it showed.** Renaming two of three machines in the editor stopped both cells and released their folders.

**Cause.** The refusal looked only across `--replace`, and the stop looked across the whole edit.

**Fix.** `settle_edit` judges the whole edit once. It also records cells that are removed by hand, and refuses a machine's own ports. A carry now stops no cell before the edit's other checks have passed and a writer has answered.

**Test.** `FleetCommand.AnEditByHandIsJudgedLikeAnyOther`.
