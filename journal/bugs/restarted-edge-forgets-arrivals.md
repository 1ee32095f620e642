# Voters who moved and then left force the close, once their new edge restarts

Open.

- **Found by** a model-made test of [the fix for large battles](large-audience-hides-a-lost-edge.md), which brought it.
- **Shows:** an edge with 20 voters dies and stays away. They move to one with 600, and half later say goodbye. That edge restarts before zero. The close comes 69 s after zero, as `forced`, with every vote counted. Release 0.6.0 said `exact`.
- **Cause, by reading:** the movers lie beyond their new edge's sample. Only that edge's memory knows that they came, and the stage first asks at zero.
- **Test:** `tests/bugs/record/restarted-edge-forgets-arrivals.mjs`, which is expected to fail.
- **Not tried:** asking for those ranks as soon as the lost edge's word lapses. The fix stays, since the bug that it ended lost timely votes under `exact`, after one fault.
