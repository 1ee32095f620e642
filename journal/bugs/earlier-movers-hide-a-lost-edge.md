# Voters who moved off one edge hide those cut off at the next

**Still open.**

- **Found by** a model-made test of the fixes for the close.
- **Shows:** twelve voters move off a stopped edge, and eight are cut off when another dies before zero. Their timely votes are answered `closed`, and the final is `exact`.
- **Attempt:** silent and moved voters are counted for each lost edge. The case held with that alone. Together with the other fixes of 0.6.0 for the close, it failed in six runs of seven.
- **Cause:** not traced. The first suspect is the rule that lets unknown tokens stand for voters whose sockets have ended.
- **Test:** `tests/bugs/record/earlier-movers-hide-a-lost-edge.mjs` is expected to fail.
