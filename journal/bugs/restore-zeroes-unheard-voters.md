# After a stage's restore, a final claimed that no voter was unheard

- **Found by** a model-made test of backups, on real processes.
- **Showed:** a result with 5 unheard voters was posted again with 0.
- **Cause:** a close that was learnt from the lanes ran as a timed close, and counted the backup's roster.
- **Fix:** such a close has no count of voters, and its event is `close_recovered`. A start that is learnt from the lanes had no event at all, and now has one.
- **Tests:** `Restored.ACloseThatIsLearntFromTheLanesClaimsNoReasonAndNoCountOfVoters` and `OldFiles.AStartThatIsLearntFromTheLanesIsListed`. Each was later seen to fail with the fix taken out.
- **Cost:** a flag in a step and a kind of event, in format 10.

## Voters who came after the backup

A restored roster lacks them. If the edges restarted too, nothing showed that, and one who was not heard again was in no count.

| Option | Verdict |
|---|---|
| No count after any restart of a whole cell | It is never wrong. But a loss of power, and every restart of a single machine, would cost a count that is promised |
| A count only if every edge of the roster has reported since | The same loss, since edges keep nothing. It is not even safe: the backup may lack a whole life of an edge |
| **No count once there is a sign of a restore** | Chosen, with two more signs |

- **The leader's folder is a copy.** Its inode and time of birth already tell a carried folder from its original. The manual's restore unpacks an archive, so this covers it even when every machine is stopped.
- **A lane remembers more reports than the log has.** Each lease has the shard's count of them, at about 5 bytes. This covers a snapshot of the file system, if it is over 0.2 s older than the stop. The lane may be heard only after the close, and the count is then taken back before the final.

What is left is a snapshot of the stage's file systems while the tally's leaders and all edges restart. Every disk and every memory is then as after an earlier loss of power. `OwnWordAfterARestart.*` plays both signs, and a plain restart.
