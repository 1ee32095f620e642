# A drain stranded a battle's named `next`

- **Found by** a model-made test of the fix for [draining-stage-takes-a-battle](draining-stage-takes-a-battle.md), which had caused it.
- **Showed:** a battle ended with a `next` that was yet to be created, and that ID's cell was drained. The ID could be neither created nor replaced, so the audience and the bans reached no battle.
- **Cause:** a cell did not know which of its IDs had been named.
- **Fix:** the edge reserves an ID in its shard's log before it names it. A draining cell creates reserved IDs and counts them in `duelcast_stage_battles`, so it is not idle. It reserves no more, and the naming is then a `conflict`, while another ID can still be named.
- **A model-made test of that fix found two holes.** A refused naming still reserved its ID, and an edge that had just started did not know the format, and reserved nothing. The edge now reads the battle first. The test is `Bans.ANamingThatIsRefusedKeepsNoDrainingCellBusy`.
- **Rejected:** letting an ended battle's `next` change. Its result may be stored, and its viewers have been sent on already.
- **A naming does not wait over 1 s for a cell that is down,** so a drain could still strand that ID. The naming shard now keeps such IDs in its log, and its leader reserves them once their shard answers, which no drain refuses. No stage cell is idle meanwhile, and a draining shard's new leader waits 2 s before it refuses a creation. `Bans.ADrainingCellCreatesANextThatWasNamedBeforeItCouldReserveIt` and `tests/bugs/operator/next-is-named-while-its-cell-is-down.py` failed before.
- **What remains:** format 9 has no place for a reservation, so nothing is reserved before the upgrade is finalized. Letting a draining cell create any ID until then would bring back the lost battle.
- **Tests:** `Bans.ADrainingCellCreatesTheNextBattlesThatWereNamedBeforeAndNoOthers` and `tests/bugs/api/drain-strands-a-named-next.py`.
- **Cost:** two more commits for each call that names a `next`. An ID that is named and never created keeps a draining cell busy for 48 hours. Format 10 has a new command.
