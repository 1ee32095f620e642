# `status` exited 0 beside a machine whose edge had not come back

**Found by** a model-made test of the operator's tools.

**How it showed.** The upgrade's loop took three machines' edges down in turn.

**Cause.** A restarted machine is `leaving` until its nodes run, and such machines' nodes are excused.

**Fix.** `status` asks those machines whether they run again, and exits 1 until they serve. A model-made test of that found that a supervisor which exits at its start still passed, even `finalize`. So a lasting or planned machine that has stopped is now awaited by both, unless it is drained. One that comes and goes cannot be told from one that has gone.

**Test.** `operator/joinable-machines-restart.py` and `UpgradeStatus.AMachineThatWasToStayIsAwaitedAfterAStop`.
