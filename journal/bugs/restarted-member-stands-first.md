# A restarted member with an old fleet file won its shard back

- **Found by** the simulator: `TwoCells.ALeaderWhoseFileLacksTheBattlesCellHandsOverForGood` failed in 11 of 600 runs.
- **Cause,** by reading: the preferred leader stood 2 ms after its start, in a race with the two that had seen it go. It learns that its file is old only from the log that it then applies.
- **Fix:** a member that starts with a log waits one turn of 20 ms more. The test then passed 600 of 600.
- **Cost:** 20 ms when a whole cell restarts.
