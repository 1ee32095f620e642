# After a whole stage cell's restart, a close waits for the tally

**Open. No safe fix exists** while a restore must not give a wrong final.

- **Found by** the work on [the fix for closes after a restore](close-before-lanes-are-heard.md), as its cost.
- **Shows:** all of a stage cell restarts while a battle's tally has no majority. `close`, `end` and a new guest's seating are `unavailable` until it has, though a close was promised its final without one.

## Why it cannot be ended

Take a battle with 30 acknowledged votes, and the stage's disks at that moment. In one history the stage loses power then. In the other, its file systems are snapshotted then, 50 more votes are acknowledged, and it is restored from those snapshots.
In both, the tally's majority and the edge that took the 50 are now away. Every running node holds the same bytes in both, so the stage gives the same answer. A final of 30 is right in the first, and in the second it is an `exact` final without 50 acknowledged votes, which can never be changed.
`restore-without-tally.py` plays the second. Only the tally's majority is sure to know, so the stage waits for it.

## Ways that were weighed

| Way | Why it fails |
|---|---|
| A note of a clean stop on the disk | The manual's backup is taken after a clean stop, so it has the note too |
| The files' inode numbers or times | They show an unpacked archive, but not a snapshot of the file system |
| A short gap by the clocks | Votes are acknowledged in milliseconds, and clocks can go back with a restore |
| Asking edges, or a minority of the tally | They can show that the log went back, but never that it did not |
| Leaving the log's end with a running node at a clean stop | Sound, but it does nothing after a crash or when all machines stop, as in an upgrade |
| Answering `close` with 200, and letting only the final wait | It gives no final. And only [the lanes' lease](gift-after-take-down-wins.md) would keep later votes out, so a close would come to rest on clocks. `take-down` accepts that because the picture must stop |
| A mark that the operator sets at each restore | A restore without it then gives a wrong final, where a restart now costs only time |

- **What holds:** the wait needs both faults at once, and ends with the tally's first answer. From then on any leader closes without it (`Restored.OnceTheLanesAreHeardAnyLeaderGivesTheFinalWithoutThem`). `take-down` never waits.
- **Test:** `tests/bugs/storage/close-waits-for-tally.py` is expected to fail.
