# Closes come too late on some simulator seeds (partly open)

- **Found by** sweeps of 1,500 and 5,000 fresh seeds. Every later commit reshuffles them.
- **Wrong guess:** that [missing a lost edge's voters](voters-die-with-their-edge.md) had brought them. Most are lags between machines, which earn no spell.

| Seeds | Cause | State |
|---|---|---|
| 9500787 | A commit that takes over a period misses a cut, and the countdown and the grace are counted in cuts | Fixed for the grace, which now runs on through gaps under a second (`MissedCuts.InTheGraceDelayNoClose`). Open before zero (`MissedCuts.BeforeZeroDelayNoClose`, expected to fail) |
| 9400466, 9401157, 9604017 | A vote that was read before the deadline takes just under a second, which is no spell, and its mark needs a further trip. They closed 1.02 to 1.24 s late. In the first, a late pong added 0.2 s | Open (`SlowVotes.*`, expected to fail). Closing sooner would lose a read vote |
| 9400420 | A paused edge had a stake, and the check gave it no spell | No longer shows on this seed |
| 9400987 | Four viewers of five went offline, so the close waited by its rule | No longer shows on this seed |
| 9602264 | An edge with no stake was paused together with the leader. The next leader inherits who watches, but not who has a stake, so it took the silence for a loss | Open (`Witnesses.AnEdgeWithNoStake*`, expected to fail). Leaving such edges out would lose a vote that one reads during the election, and recording the stakes needs a new format |
| 12001601, 12002340, at commit 43b01f4 | A failed edge had had only a duplicate vote of the battle, or a Join with no segment yet. The close rightly waited, and the check gave no spell | The check now counts both as held, as its definition says (`TimedClose.AnEdgeThatHasOnly*`, `TimedClose.AnEdgeHoldsAViewer*`). Both seeds then pass |
| 13000855, at commit f2f3469 | A battle was created just after its stage's way to the tally had come back. After a long outage a link is dialled only every 2 s, and until then the clock stops. The outage ended before the battle began, so it is no spell | Fixed (`SeedFinds.ABattleThatBegins*`): a node that is not strained dials a cell with no majority in reach every 0.3 s, which is up to six times as often |
| 13003473, at the same | A relay that was paused before zero woke in the grace, and read that a watcher's session had ended. It dates that loss by its waking, so the close waited 4.5 s from then | Fixed (`SeedFinds.ARelayThatWakes*`). It dates the loss no later than 4 s into its stall. By then a living watcher has moved, and its new parent misses it |
| 22001312, at commit b60e367 | The same relay woke to find that a watcher had restarted, and dated that by its waking too | Fixed (`SeedFinds.ARelayThatWakesAndFinds*`) by the same rule. Edges report sooner once no screen shows time, so they have then moved within 2.25 s |
| 22004772, at the same | The stage could not hear the tally's leader when the battle was created, and so began with a stopped clock. The followers spoke for it, and votes counted | Fixed (`SeedFinds.ABattleWhoseStage*`): a follower's word will do, as it does later in a battle |
| 23002586 and 24000807, at commit eb892ad | Lags of 150 and 98 ms lay across the close, and made votes take about 0.85 to 1 s. The clock never stopped, and the leader awaited only the edges' last votes. They closed 1.11 and 1.08 s late | Open. It is the cause of `SlowVotes.*` above |
| 25003047, 25003168 and 25000378, at commit feeef38 | Lags of 81, 96 and 243 ms lay across the deadline, on links with a policer. The last lasted only 0.24 s. Votes then took 0.8 to 1 s. The clock never stopped, and the leader awaited only the edges' last votes. They closed 1.04, 1.04 and 1.19 s late | Open. It is the cause of `SlowVotes.*` above |
| 22002066, at commit b60e367 | Four viewers of five stopped reading for 23 to 34 s, so the close waited by its rule | Open. It is [a majority that falls silent](../visits.md#what-no-rule-can-tell-apart) |

The countdown may not fall faster than the indexes rise, so it cannot make up for a missed cut. Two attempts failed:

- **Making a missed cut at once,** while the leader is under a second behind. `MissedCuts.BeforeZero*` then closed 2 ms late in place of 1.6 s, and seeds 1 to 60 passed. But `VmPause.InALagLetsNoOldPicturePassAsYoung` failed, with a picture 2.78 s old where 2.7 s is allowed.
  It does not help in [a longer lag](lag-delays-close.md) either, since one cut is committed at a time. Proposing a cut before the last is committed was not tried.
- **Calling every 10 ms after the deadline,** for the slow votes. The latest close of `SlowVotes.*` went from 1.46 to 1.21 s, and 11 of its 12 closes were still over a second late.

Seed 9604604 closed minutes early, which was [another bug](most-clocks-step-and-close-early.md).
