# Moving dead members held up joins and drains

**Found by** a model-made test of the operator's tools.

**How it showed.** With 20 members on a dead machine, a join took 36 s in place of 6.

**Cause.** A draft asked each member's cell in turn, and waited 2 s each time.

**Fix.** All cells are asked at once, beside the drafts. A draft uses the answers for 6 s, and only while no page with members has changed.

**Test.** `ThreeKeepersOfManyCells.MovingALostMachinesMembersHoldsUpNoJoin`.
