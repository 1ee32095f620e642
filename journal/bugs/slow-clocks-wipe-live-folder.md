# Restored machines with slow clocks made the current member drop its logs

- **Found by** a model-made test of the operator's tools.
- **Showed:** two members of three are restored from before the upgrade, with clocks 10 minutes behind. The third drops its logs and sets its store aside, `status` exits 0, and three published finals are unknown. With right clocks the cell waits for the operator.
  Backups of an abandoned time do the same, without any upgrade.
- **Cause:** a folder of another history than most gave way if its term was ahead of the members' middle clock, which here is that of the restored two.
- **Fix:** that rule is gone. Such a cell always waits, and `status` names the latest folder.
- **Rejected:** asking the member's own clock too, or every clock. Three clocks that are behind now, beside two abandoned folders, look just like right clocks beside one abandoned folder from [a time when they were ahead](clock-once-ahead-revives-backup.md).
  A rule that goes on by itself in the second story wipes the live folder in the first.
- **Tests:** `Log/TwoAbandoned.*` with two and three slow clocks, and `tests/bugs/storage/slow-clocks-wipe-live-folder.py`. All were seen to fail without the fix.
- **Cost:** the second story now needs the operator to rename one folder, as it already did once the clocks had caught up. Its tests take that step, and then check all that they did before:
  `LogWithTheClocks/Abandoned.*`, `Rewound/AbandonedStore.*` where the clocks go back and all restart, and `clock-once-ahead-revives-backup.py`.
  Only one disk is old there, and 0.6.0 went on by itself, so that wait is a known issue. The first of those tests also asks for a leader before that step, which is expected to fail.
- **Looked at again for 0.8.0,** by reading only. Both stories leave two folders of one history and one of another, with the later terms. A restored member never saw the time that it gave up, and a whole restart leaves no process that remembers.
  A restore need not show in a file's times either, as with a disk snapshot. So no rule was found that goes on safely, and the wait stays.
- **Not changed:** if no majority of the disks has either history, as with one live, one abandoned and one empty, the later terms win. The guarantees say so.
