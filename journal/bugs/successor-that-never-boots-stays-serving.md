# The target of a `--replace` that never booted was never missed

**Found by** a model-made test of the operator's tools.

**How it showed.** Its edge stayed listed, and its members did not move to a spare.

**Cause.** It had no number, and only numbers can be silent.

**Fix.** It inherits the old machine's. Other machines that have never reported are still left alone, since those of a fleet that is being made joinable run well.

**Test.** `PlannedMachines.ThatReplaceAnotherAndNeverBootLoseTheirMembers`.
