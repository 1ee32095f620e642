# A planned machine was forgotten with its last member

**Found by** a model-made test of the operator's tools.

**How it showed.** It returned as a passing machine, so each outage took a spare away.

**Cause.** A machine is listed only by its nodes.

**Fix.** It gets a relay. A page without nodes would have needed a new case in every command that finds machines by their nodes, and would have waited for `finalize`.

**Test.** `PlannedMachines.ThatLoseTheirLastNodeStayListedAndAreSparesAgain`.
