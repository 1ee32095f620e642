# What shows that a cell has gone back

A cell cannot tell a restore from a restart, so stage and tally each ask the other what it may have forgotten. Two things had no witness: [withdrawals](bugs/withdrawn-gift-counts-after-restore.md), and [voters once every process had restarted](bugs/snapshot-hides-unheard-voters.md).
`EachRestore.*` now plays a gift, a withdrawal and a voter after the backup, with each cell intact, on a snapshot or on an archive. It also found [a third gap](bugs/both-cells-restored-is-exact.md).

## Withdrawals

| Option | Verdict |
|---|---|
| The stage keeps the withdrawn IDs, and gives them back | It would keep the result `exact`. But the stage holds no IDs otherwise, and any vote since the backup makes the result `lost` anyway |
| A count in every `LaneReport` | Reports travel as bytes without their format, and each would grow |
| A count alone, beside the reports | A later withdrawal would make up for a forgotten one |
| **A count with its reigns, beside the reports of the few battles that have any** | Chosen. It is the rule for points |

The result is `lost` only once the lane counts a vote, or takes another withdrawal, without one that the stage knows. Until then no refunded gift is in it.

## Voters

| Option | Verdict |
|---|---|
| Lanes store the shard's count of reports at a clean stop | A crash or a loss of power leaves no sign |
| Enrol a voter only once a lane has logged that | Exact, but every join would wait for the tally |
| **Lanes log the count with any entry, and by itself once a second** | Chosen. It misses only a snapshot whose lost reports all came in the last second or so before the stop |

## Both cells

If both come from copied folders, the result is `forced`. That keeps the points, and tells the platform to review them.
The lane's sign was at first only in its members' memory. A model-made test of the fix restarted the tally before the stage was up, and got `exact` again. The sign also outlived its use, and forced results after a later restore of the stage alone.
So the lane logs it, and keeps it for each shard until that one has given it a lease, which a shard in doubt does only once it has heard the lane. Two tests in `Restore.*` failed without that.
A further test then restored the stage a second time, which so forgot what it had heard. So the lane also keeps the time of its restore, and the sign holds for good for the battles that were created before it. Only that second case rests on clocks.
The sign was also a fact about one process. So it was missing if a member without a backup answered first, as that test showed too, or if the leader was a member that had been down, on its own disk.
Votes now say whether their folder is a copy, and the opening entry has the verdict for all members. `RestoreOfMost.*` failed in the second case without that.

**If both go back to snapshots of their file systems, no fix is possible.** Every disk is then as after a loss of power at the time of the snapshots, and that must give an `exact` result. Only the operator knows, so the runbook has such folders copied before they run.
`Restore.OfBothCellsToSnapshotsLeavesNoGiftOutOfAnExactResult` is expected to fail. A backup that is released for other machines has no sign either, since it looks like a carried folder.
