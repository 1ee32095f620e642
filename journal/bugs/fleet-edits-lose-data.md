# `fleet --remove` and `--replace` never asked the running fleet

- **Found by** a model-made test of the operator's tools, and a model that read the journal.
- **Showed:** a stage cell with a running battle passed the manual's test and was removed, as [its own entry](draining-stage-takes-a-battle.md) tells. Two `--replace` edits in a row moved a cell's majority to empty disks.
- **Cause:** the command knew only the file, and the manual's test named no metric for running battles.
- **Fix:** each member reports what it holds. `status` says whether a draining cell may be removed, and `--remove` goes by the same rule. `--replace` needs a majority that stays, runs and has caught up. `--unchecked` is for a cell that is dead.
- **Test:** server: `Operator.ACellMayBeRemovedOnlyOnceItHoldsNoBattle`, `Operator.ASecondMachineIsNotReplacedBeforeTheFirstHasCaughtUp`.
- **Cost:** those edits dial the admin ports, which takes 2 s beside a dead machine. If no node answers, the edit is made with a note, since fleets are also planned before they run.

A model-made test of this fix found two gaps, both mended. A tally cell with a lobby passed for idle while the stage had no leader to watch it (`EditChecks.NoTallyCellIsIdleUnlessEveryStageSaysSo`).
And a replaced machine answered for its successor at the same address, so members now report their machine.
