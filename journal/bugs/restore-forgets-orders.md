# A restored stage forgot guests, removals and spills that its lanes had

- **Found by** a model-made test of the operator's tools, which backed up the machines in turn and restored all.
- **Showed:** a new guest won `exact` with the gifts of a forgotten one. A removed host was back, but her gifts got `unknown_host`. A battle that had spilled got a second `exact` final with only its first lanes' votes, and a `capped` one came back as `exact`.
- **Cause:** lanes count and bar by host number, and forward by the stage's orders. The stage compared only their counts with its log.
- **Fix:** with all its counts, a lane tells which battles it has barred, spilled or expired. One that the shard's log does not explain is `lost`, and so is one with points for a host that it lacks. No new host is seated until [the lanes are heard](close-before-lanes-are-heard.md).
- **Not tried:** taking the spill back from the lanes, which would keep that battle exact.
- **Tests:** `Restored.TheVotesOfAForgottenGuestGoToNoOther`, `Restored/RestoredRemoval.*`, `tests/bugs/operator/restore-forgets-spill.py` and `restore-calls-capped-exact.py`.
- **Cost:** a few bytes for each such battle when a leader begins. It replaces the round trip that asked for expired battles.
- **The tests' set-up broke** when the planner gave each home a stage member. Two machines got two stage cells, and the tally's machine was backed up first. A battle on that machine came back as `exact [0, 0]` (two runs of two): no backup of its cells had a gift, so it reopened, as the manual says. On the other machine it passed without testing anything (two of two). The rig now asks for one stage cell, and refuses to run unless each tally cell has a later backup than the stage.
