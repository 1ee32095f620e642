# A picture that waits in a narrowed link can have a stale bar

**Open.**

- **Found by** two runs on 64 machines with about ten stale bars each. A bar counts once for each host, so that may be two or three segments. Their cause is not proven.
- **Reproduced** in 1 of 612 random plays in which a machine loses cores and its link narrows, and in 4 of 40 of that one kind. Four more had pictures of 2.9 to 3.1 s. In the 492 plays that looked, every viewer saw its final.
- **Cause:** the edge wrote the pictures in time. They then came 1.2 s apart, which is no silence, and the third was 3.1 s old. A client drops an overdue picture only if it is the first after a silence.
- **Left to try:** drop every picture that is over 2 s behind its due time. That changes both clients and their traces, and a viewer on a narrow link of its own would join again and again. No edge can take back what it has written.
- **Test:** `StolenCoresAtAClose.LeaveNoStaleBarInALinksQueue` is expected to fail.
