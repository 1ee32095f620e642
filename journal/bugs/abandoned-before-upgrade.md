# One member's restore loses gifts, if the cell went back before its upgrade

Found by a model-made test of restores and restarts, on real processes at 432f87d.

A whole cell is restored under an earlier release and upgraded. Then one member is restored from the abandoned time. A tally member turns ready, and once it leads, a battle with 10 acknowledged gifts ends `lost` (3 of 3). A stage member dies with SIGSEGV in `Applier::forget` at each start. It holds if the cell's restore was made under this release.

Cause, by reading: earlier releases counted terms up by one, so both histories use the same term and index for different entries. `receive(Append)` finds a match, and the present tail is applied to the abandoned prefix. Both stores are of era 0 too.

**Fix:** all members must hold an election by all's first entry before it commits. So once a clock term is committed, a folder without one is a backup from before the upgrade, whose prefix nothing can prove. Its log is dropped and copied, and its member sets the result store aside too.

**Two traps on the way,** both found by reading. A leader that only *has* such an entry is not enough: if the upgrade's first leader died at once, both followers would drop sound logs. And the rule must look at what the folder held at the start, or an empty member that is being filled with old entries would trip it.

**A gap in the first fix,** found by a model-made test of it (7 of 7): an upgrade that was rolled back leaves a backup with counted terms of the abandoned time and *then* a clock term. So the leader now names its first clock term, and a folder must have that very one (`LogAfterARollBack/Abandoned.*`).

**Another,** from the same test (2 of 2): that backup won the second upgrade's first election, and wiped both live folders. Their logs had no lineage, so they had no say. They now count as of another history, and the cell waits for the operator (`Log/TwoAbandoned.FromBefore*`). It also waits if most members really were restored from before the upgrade, beside a live one.

**Tests:** `LogBeforeTheUpgrade/Abandoned.*` renumbers both histories' terms. Its two stories without snapshots fail without the fix. With the real 0.5.0 before the upgrade, three runs of three lost gift lists before the fix, and none of three after.

**Cost:** restoring one member from a backup of an earlier release copies its logs and its whole store.

**A wrong guess nearby:** that a crash might commit `BeginEra` without `SkipResults`. `Term` puts all steps of one turn in one entry.
