# A close just after a restore gave old counts

- **Found by** a model-made reading of the code, and then shown in the simulator.
- **Showed:** the stage went back to before 50 of 80 votes, and the platform closed the battle at once. The final was `exact` with 30.
- **Cause:** a close needs no tally, since the shard has every acknowledged count. After a restore it does not.
- **Fix:** after a whole cell's restart, `close`, `end` and `take-down` wait up to 5 s for the battle's lanes. Waiting for good would break the promise that a close needs no tally, and a restore looks like any restart. So that part is open.
- **Test:** `Restored.ACloseWaitsForTheLanes*`. `Restored.ACloseInALongOutage*` is expected to fail.
- **Cost:** those calls can be `unavailable` for 5 s after such a restart.
- **Why it stays open:** the stage's disks after a restore are those of a cell that lost power at the backup's time, and with the tally away nothing else is asked. That cell must give its final at once. Running edges may have seen later indexes, which would tell the two apart, but asking them was not built.
