# A restore on new machines never started

**Found by** a model-made test of the operator's tools.

**How it showed.** Each machine ran the backup's edition, which listed only dead machines, and waited for good.

**Cause.** An edit with no machine in reach changed only the copy, which lost to any edition.

**Fix.** [The latest edit wins](../latest-edit-wins.md): such an edit dates the copy. The runbook has the steps.

**Test.** `Restores.EveryMachineHasTheLastConfirmedEditAfterAnyHistory`. `FleetCommand.ACopyThatIsEditedWithoutItsFleetBecomesTheLaterOne`.
