# A draining tally cell got a new battle, and was removed under it

**Found by** a model-made test of the operator's tools.

**How it showed.** A battle was created between `--drain` and the founding of the next cell. The manual's test called the old cell idle. Once it was removed, the battle took no vote and ended `exact` with 0.

**Cause.** Draining cells stood in when no other worked, and the test counted only IDs.

**Fix.** A draining cell gets no battle unless all cells are draining. That case and an old file remain, so the manual's test now includes `duelcast_tally_watching_stages`, which is 0 only when no shard has a battle in the cell.
A stage node is `faulty` while a voting battle's cell is not in its file.

**Tests.** `LaneChoice.AvoidsSickCellsAndUsesADrainingOneOnlyIfAllAre`, which used to expect the stand-in, and `tests/bugs/operator/idle-cell-has-a-battle.py`.
That script first insisted on a create before the founding, which is now refused. In that case it now creates the battle afterwards.

**Cost.** Availability: creates are refused while only a draining cell works and a serving one is listed but not founded. If the serving cells are down, a new battle waits for one of them with its clock stopped.
