# After a return to snapshots, a result said that nobody was unheard

- **Found by** a model-made test of clients, on real processes.
- **Showed:** the stage went back to snapshots of its file systems, and every node restarted. The result had 8 voters and 0 unheard, where 3 of 11 lacked their vote.
- **Cause:** the only sign of such a restore was a number in the memory of the lanes' leaders.
- **Fix:** lanes log that number. See [the decision](../signs-of-a-restore.md).
- **Tests:** `EachRestore.StatesNoCountThatLacksAVoter/1` failed without the fix.
- **Cost:** while voters come and go, a lane without votes logs one entry a second.
