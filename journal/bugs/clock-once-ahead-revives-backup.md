# Clocks that were once ahead let one old disk wipe a final

Found by a model-made test of restores and restarts, on real processes at 432f87d.

Most clocks are ahead at one start of the whole cell. All members are restored to before that start, within the time that the clocks were ahead by. Then one member is restored from the abandoned time while the cell is stopped. A published `exact` final is gone, and `status` exits 0 (3 of 3). It holds with right clocks, or if the others keep running.

Cause: `Log::term_by_the_clock` makes the wrong time a lasting term, so the abandoned log wins the election by all. `outnumbered` counts only admitted members, and after a full stop there are none.

**Fix:** a log's roll lists the terms of its elections by all, its *lineage*. In one history, the longest log has every other's. So a candidate whose list lacks the last term of a majority of members is of another history, and drops its log, whatever its terms are. The same rule cures clocks that went back with the restore.

**Not enough:** with the log alone mended, the new leader took the odd member's result store for one that is ahead of a log that went back, since its era is later. All six such stories failed. A member that drops a log now calls its store unsound, and says so before it votes.

**Rejected:** telling the histories apart by the positions in their rolls. A snapshot hides where they part.

**Tests:** `LogWithTheClocks/Abandoned.*`, `Rewound/AbandonedStore.*` and `tests/bugs/storage/clock-once-ahead-revives-backup.py`. All were seen to fail without the fix, the last as its running battle could no longer be ended.

**Cost:** 6 bytes in each log's snapshots for each restart of a whole cell.

**The first fix brought a bug.** It let any majority win. A model-made test of it restored two members from the abandoned time with right clocks, and the one live folder was wiped, with three published finals (2 of 2). That story and one odd member whose clocks have since caught up leave the same disks. So a log then gave way only while its term was ahead of the members' middle clock. [That still lost data](slow-clocks-wipe-live-folder.md), so now the cell always waits, and `status` names the folder (`Log/TwoAbandoned.*`, seen to fail).
