# A picture that waits in a narrowed link can have a stale bar

**Fixed for a link that narrows once.**

- **Found by** two runs on 64 machines with about ten stale bars each. A bar counts once for each host, so that may be two or three segments. Their cause is not proven.
- **Reproduced** in 1 of 612 random plays in which a machine loses cores and its link narrows, and in 4 of 40 of that one kind. Four more had pictures of 2.9 to 3.1 s. In the 492 plays that looked, every viewer saw its final.
- **Cause:** the edge wrote the pictures in time. They then came 1.2 s apart, which is no silence, and the third was 3.1 s old. A client dropped an overdue picture only if it was the first after a silence.
- **Fix:** both clients also drop the first overdue picture after one that was merely late. Of 80 plays of that kind, 6 had a stale bar before and none after.
- **Not taken:** drop every overdue picture. A path whose delay stays over 2 s would then show none at all. So a link that stays narrow can still deliver a stale bar.
- **Test:** `StolenCoresAtAClose.LeaveNoStaleBarInALinksQueue` failed before the fix. A conformance trace holds both clients to the rule.
