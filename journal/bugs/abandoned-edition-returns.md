# A machine that booted late undid every edit since a restore

**Found by** a model-made test of the operator's tools.

**How it showed.** A removed platform key worked again, the present one got 401, and a newer stage cell was stopped. `status` exited 0.

**Cause.** Of two histories the one with more editions won, and a restore takes the count back.

**Fix.** [The latest edit wins](../latest-edit-wins.md): each edit raises the count to the time of day.

**Test.** `Restores.EveryMachineHasTheLastConfirmedEditAfterAnyHistory`.
