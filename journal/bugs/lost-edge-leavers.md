# Four voters who leave as their edge stops force the close (open if it stays away)

- **Found by** a model-made test of [the fix that misses a lost edge's voters](voters-die-with-their-edge.md), which brought it.
- **Showed:** 4 of 24 viewers closed their pages as their edge was killed or stopped, 14 s before zero. The result was `forced`, 69 s after zero. So it was if they had left 0.3 s before, only voted under a room's token, or renewed a token without `sub` meanwhile.
- **Cause:** the close awaits four silent voters of a lost edge even as a minority, and even once that edge is back. Their goodbyes die with the edge.
- **Fix:** the wait for a minority ends 4.5 s after their edge is heard again, since no machine of the fleet then keeps them away. If they are most of the battle's voters, they are still awaited.
- **Open:** while the edge stays away, four who left send exactly what four send who know no other door: nothing. The close waits and says `forced`, since the other answer loses timely votes under `exact`. Telling the stage of goodbyes before a clean stop would cure only those who leave in the last second before it, and was not built.
- **Test:** `LostEdge.AMinorityThatLeftWithIt*`, of which the second is expected to fail, and `tests/bugs/record/lost-edge-leavers.mjs`. The first gave `forced` without the fix.
- **Cost:** a minority whose edge is back, but whose proxy in front of it is not, is left behind as any other minority that is cut off.
