# Closes come too late on some simulator seeds (partly open)

- **Found by** sweeps of 1,500 and 5,000 fresh seeds. Every later commit reshuffles them.
- **Wrong guess:** that [missing a lost edge's voters](voters-die-with-their-edge.md) had brought them. Most are lags between machines, which earn no spell.

| Seeds | Cause | State |
|---|---|---|
| 9500787 | A commit that takes over a period misses a cut, and the countdown and the grace are counted in cuts | Fixed for the grace, which now runs on through gaps under a second (`MissedCuts.InTheGraceDelayNoClose`). Open before zero (`MissedCuts.BeforeZeroDelayNoClose`, expected to fail) |
| 9400466, 9401157, 9604017 | A vote that was read before the deadline takes just under a second, which is no spell, and its mark needs a further trip. They closed 1.02 to 1.24 s late. In the first, a late pong added 0.2 s | Open (`SlowVotes.*`, expected to fail). Closing sooner would lose a read vote |
| 9400420 | A paused edge had a stake, and the check gave it no spell | No longer shows on this seed |
| 9400987 | Four viewers of five went offline, so the close waited by its rule | No longer shows on this seed |
| 9602264 | A loss 1.5 s before the close was due, for which the check gave no spell | The loss is not traced |

The countdown may not fall faster than the indexes rise, so it cannot make up for a missed cut. Cutting faster afterwards would, but that changes the pace of delivery, and was not tried.

Seed 9604604 closed minutes early, which was [another bug](most-clocks-step-and-close-early.md).
