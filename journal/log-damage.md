# A majority of damaged logs

## The problem

Each of three members had one flipped bit, in different records. Each dropped the rest of its file, they elected the longest remainder, and a published final was open for voting again.
That exceeds the stated minority, but every member had seen its damage. It could not tell that from a torn write, which a power loss leaves on all disks at once.

## Options

These were reasoned.

| Way | Why not, or why |
|---|---|
| Wait if a majority has any unreadable record | Every power loss would stop the cell |
| A mark at the start of the next batch | The last batch, which may hold the final, stays unprotected while the log is idle |
| A second sync for the mark | It doubles a commit's time |
| **A mark after each sync, itself unsynced** | It survives a kill at once, and a power loss after the next sync. It costs one small write, and keeping the descriptor open until the sync saves an open and a close |

The mark says where every log ended. So a member knows how much it lacks, and a missing or shortened snapshot shows too. A cell waits only if a majority is unsound and
the best log falls short of some mark. Reading goes on at a mark and not at the next sound record, since an entry holds bytes that viewers chose, and a mark must name its own offset.

Waiting alone would have left the reported case to an operator, with every record intact on two disks. Mending took 40 lines, as an entry names its predecessor: members offer each other what lies beyond their gaps.

## What remains

- A file's end that is cut off or zeroed together with its marks looks like an old disk or a torn write.
- Members that all lose the same batch, or their snapshots, wait for `duelcast inspect --accept-loss`. A cell of one used to go on silently, and now does the same.
- Files of version 1 have no marks.
