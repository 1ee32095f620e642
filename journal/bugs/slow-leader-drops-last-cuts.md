# A leader whose clock was behind took an ended battle's last segments away

- **Found by** a model-made test of the core, on real processes.
- **Showed:** the leader's clock was 5 minutes behind, and the members restarted just after the end. A viewer who resumed after 25 s got `out_of_window`, and none of the last 12 indexes.
- **Cause:** after a restart, an ended battle's cuts were dated by the one clock that had made the last.
- **Fix:** cuts after the close also carry the time by the cell's latest clock, and the later of the two counts. A clock that is ahead can only keep them longer, for 2 minutes after the restart at most.
- **Tests:** `Cuts.OfAnEndedBattleOutliveARestartThoughTheirLeadersClockWasBehind` and `tests/bugs/storage/slow-leader-drops-last-cuts.py`.
- **Cost:** a byte in each cut's step of format 10, and six after the close.
