# A result that the webhook took late goes before its new time

Fixed in 0.9.0, where [the log decides](../result-retention.md). This is how it stood in 0.8.0.

- **Found by** a model-made test of the fixes to the result store. Release 0.7.0 has it too.
- **Shows:** the webhook takes a result on day 20, while one member is down. That member drops it on day 30. On day 35 another is restored from a backup, and the result reads 404, 15 days early.
- **Cause:** the new time is in one log entry, and in no snapshot. A member that catches up by a snapshot keeps the first time.
- **Worse than in 0.7.0:** there, one more restart copied it back from the only member that had it. That copy also [brought dropped results back](restart-brings-a-result-back.md), and now takes a majority.
- **Test:** `BrieflyKept.AResultThatIsTakenLateIsKeptByAMemberThatWasDownThen`, which is expected to fail.
- **Failed attempt:** on installing a snapshot, renew each result that was unposted in the state before it, and is not in the snapshot. A member that restarts has applied only its own snapshot by then, which mostly lacks the battle. The test and the script on real processes both still failed.
- **Not tried:** keeping the late takes in the shard's snapshot until their new time is up. After a long outage of the webhook that is up to 100,000 more entries in each.
