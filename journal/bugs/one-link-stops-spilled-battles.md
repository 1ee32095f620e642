# One cut link between two machines stopped a spilled battle's votes

- **Found by** a model-made test of the core.
- **Showed:** ten battles have spilled, and one link is cut while the other machines reach both of its ends. Some votes got no verdict through any edge until it healed. Five or six of the ten ended `forced`, without 34 to 56 timely votes.
- **Cause:** a lane that forwards votes had three ways: the target's leader, and two stage members. If those two are on the ends of the cut, one is out of reach, and the other cannot reach the leader. An edge had the same gap if its relays were on fewer than three machines.
- **Fix:** a node's ways span three machines. It gets a third stage member unless its relays do that already.
- **Tests:** `Ways.LeadRoundACutLinkBetweenAnyTwoMachines`, which failed for 84 pairs without the fix, and `tests/bugs/votes/one-link-stops-spilled-battles.py`.
- **Cost:** such a node may open one more link while its votes race. Edges of a fleet with relays on three machines are as before.
- **Left, and fixed since:** if several cuts left a forwarding lane no way at all, [the countdown ran on](countdown-runs-while-a-lane-cannot-forward.md).
