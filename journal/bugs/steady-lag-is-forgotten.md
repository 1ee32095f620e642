# A steady lag is forgotten, and healthy links then seem to keep failing

Open.

- **Found by** `HardPaths.ASteadyLagMakesNoLinkSeemToKeepFailing` under `DUELCAST_RESHUFFLE`, in 18 of 40 shuffles. It has been shown only in the simulator.
- **Showed** with every packet between machines 250 ms late, and none lost. For all of a minute, links were called silent again and again, and edges' footing was often unclear or shaky.
- **Cause:** `Hearing` forgets a machine's round trip after 10 s, and assumes that it has been measured again by then. Often it has not, probably since a link that is not busy sends a probe only in place of a ping. Most false alarms came with the round trip forgotten, and an answer that had taken the usual 0.5 s.
- **Effect:** a shaky edge with a firm neighbour counts as worse off, so it goes quiet and is not ready. What that costs its viewers was not measured.
- **Tried:** with round trips kept for 1,000 s, no edge was shaky in four shuffles. That is no fix, since a lag that has ended would go on delaying the notice of real failures. A link could probe before its round trip is forgotten.
- **Test:** `HardPaths.ALastingLagMakesNoLinkSeemToKeepFailingEither`, which is expected to fail. It passes with the round trips kept.

## A lag that has ended was remembered for good

Fixed.

- **Found by** a model-made trial on seven machines. After four edges had been short of CPU for 21 s, links between edges were called silent nine times a second, and one edge was not ready until the trial ended 27 s later.
- **Cause:** a link puts its pings off by its own last round trip, and probes only in place of a ping. With a round trip of 0.6 s, the peer's next notice always came before a ping was due. So the link was never timed again, while `Hearing` forgot the slowness and judged by the usual 0.35 s.
- **Test:** `ALongLag.LeavesNoLinkSeemingToKeepFailingOnceItIsOver`.

Each option was played in 12 shuffles. All three mend this bug.

| A slow link also probes | `FullLinks.ComeToRestAfterAHiccup` fails in | The open bug above shows in |
|---|---|---|
| Never, as before | 0 | 12 |
| With each notice | 9 | 0 |
| Every 5 s | 5 | 0 |
| **Once `Hearing` no longer takes the way for slow** | 0 | 10 |

So a few more probes keep a nearly full link full. A cure of the open bug must tell a steady lag from a queue.
