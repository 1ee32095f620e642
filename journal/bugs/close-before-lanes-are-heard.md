# A close after a restore gave old counts, and a take-down waited for the tally

- **Found by** a model-made reading of the code, and then by model-made tests of the core and of the operator's tools, on real processes.
- **Showed:** the stage went back to before 50 of 80 votes, and a `close` gave `exact` with 30. A timed battle from an old backup closed at once as `forced`, with the other winner, if the tally started 2 s after the stage.
- **Cause:** a close needs no tally, since the shard has every acknowledged count. After a restore it does not, and its disks look like those of a cell that lost power.
- **A failed attempt:** the leader held `close`, `end` and `take-down` for up to 5 s. That left longer outages, the timed close, and the next leader, which took the cuts of the first for proof. It also kept a battle on air for 4.5 s after its take-down.
- **Fix:** the doubt is in the log. After an election by all, `DoubtCounts` makes each voting battle's lanes unheard, and `HearLane` ends that. Only a member that leads the lane or follows its leader can be heard, since one that is cut off may be behind.
  - `close` and `end` are `unavailable` meanwhile.
  - A take-down and a forced close commit at once. Their lanes count on, and their final waits. If a count rises then, `closed_ms` moves, as nobody knows when those votes were sent.
  - An edge sends no vote to the lanes between a close and its final. Without that, a vote that was sent after a take-down beat the stage to the returning tally, and counted.
- **Rejected:** leaving out what the lanes have beyond the stage, which loses acknowledged votes after a restore. Calling such a battle `lost`, which would hit most loaded battles after a power loss. And asking running edges, which can show that a log went back but never that it did not.
- **What remains:** an edge that has not heard of such a take-down can still get a later vote counted, before the new `closed_ms`. A second close's outcome has [a fix of its own](restore-changes-outcome.md).
- **Tests:** `Restored.*`, `tests/bugs/storage/restore-without-tally.py` and `take-down-waits-for-tally.py`.
- **Cost:** if a whole stage cell restarts while a tally cell has no majority, its battles there get no final until that is back or founded anew. [That wait cannot be ended safely](close-waits-for-tally.md). Votes that arrive in the commit between any close and its final wait for it. Format 6 has two more steps.
