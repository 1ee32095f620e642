# A steady lag is forgotten, and healthy links then seem to keep failing

Open.

- **Found by** `HardPaths.ASteadyLagMakesNoLinkSeemToKeepFailing` under `DUELCAST_RESHUFFLE`, in 18 of 40 shuffles. It has been shown only in the simulator.
- **Showed** with every packet between machines 250 ms late, and none lost. For all of a minute, links were called silent again and again, and edges' footing was often unclear or shaky.
- **Cause:** `Hearing` forgets a machine's round trip after 10 s, and assumes that it has been measured again by then. Often it has not, probably since a link that is not busy sends a probe only in place of a ping. Most false alarms came with the round trip forgotten, and an answer that had taken the usual 0.5 s.
- **Effect:** a shaky edge with a firm neighbour counts as worse off, so it goes quiet and is not ready. What that costs its viewers was not measured.
- **Tried:** with round trips kept for 1,000 s, no edge was shaky in four shuffles. That is no fix, since a lag that has ended would go on delaying the notice of real failures. A link could probe before its round trip is forgotten.
- **Test:** `HardPaths.ALastingLagMakesNoLinkSeemToKeepFailingEither`, which is expected to fail. It passes with the round trips kept.
