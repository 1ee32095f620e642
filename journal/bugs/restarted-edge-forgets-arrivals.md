# Voters who moved and then left forced the close, once their new edge restarted

- **Found by** a model-made test of [the fix for large battles](large-audience-hides-a-lost-edge.md), which brought it.
- **Showed:** an edge with 20 voters dies and stays away. They move to one with 600, and half later say goodbye. That edge restarts before zero. The close comes 69 s after zero, as `forced`, with every vote counted. Release 0.6.0 said `exact`.
- **Cause:** the movers lie beyond their new edge's sample. Only that edge's memory knows that they came, and the stage first asks at zero.
- **Fix:** with its sample, an edge tells the stage of the 64 lowest ranks that have resumed there in the last 10 s. A lost edge's traced voters have its lowest ranks, so they are among these. Calls from the stage before zero would have needed a second roll.
- **Test:** `LostEdge.ItsVotersWhoHaveMovedIntoACrowdAndLeft*` and `tests/bugs/record/restarted-edge-forgets-arrivals.mjs`. Both failed before.
- **Cost:** links changed, by up to 512 bytes in an edge's word for 10 s after resumes. If a far greater crowd resumes there at the same time, it can take the 64 places, and the close then asks at zero as before.
