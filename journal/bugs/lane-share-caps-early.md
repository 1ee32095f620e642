# An edit of `lanes_per_battle` capped running battles

**Found by** model-made tests of the way of a vote and of the operator's tools.

**How it showed.** After the setting went from 6 to 12, a battle was capped at half of `duelcast_tally_battle_room`. Lowering it let a battle take nearly the whole cell.

**Cause.** Each lane took its part of a battle's room from the number of lanes that its file would give a new battle.

**Fix.** A battle is judged by its IDs in all of the node's lanes, and its rate by the lanes that hold it. An entry carries the limit at which new IDs get `retry` for each battle that has over half of its share,
so that this limit and the report to the stage agree.

**Test.** `TwoCells.ABattleHasItsWholeShareHoweverFewLanesItHas`.

**Cost.** A field in the lanes' format 5. A look at the other lanes for each changed count of a large battle, which we did not measure.
