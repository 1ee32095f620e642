# Four voters who leave as their edge stops force the close (open)

- **Found by** a model-made test of [the fix that misses a lost edge's voters](voters-die-with-their-edge.md), which brought it.
- **Showed:** 4 of 24 viewers closed their pages as their edge was killed or stopped, 14 s before zero. The result was `forced`, 69 s after zero. So it was if they had left 0.3 s before, only voted under a room's token, or renewed a token without `sub` meanwhile.
- **Cause:** the close awaits four silent voters of a lost edge even as a minority, and even once that edge is back. Their goodbyes die with the edge.
- **Not tried:** ending that wait when the edge is back, and telling the stage of goodbyes before a clean stop. The fix stays, since the bug before it lost timely votes under `exact`.
- **Test:** `tests/bugs/record/lost-edge-leavers.mjs`, which is expected to fail.
