# An interrupted carry left a joinable fleet's cells stopped

**Found by** a model-made test of the operator's tools.

**How it showed.** The repeat was refused, since no member ran.

**Cause.** The members stopped before the edit was stored anywhere.

**Fix.** The command dates and writes its copy first. A repeat finds the fleet behind that, and finishes the carry.

**Test.** `operator/joinable-machines-restart.py`.
