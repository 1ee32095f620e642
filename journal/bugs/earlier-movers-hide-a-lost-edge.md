# Voters who moved off one edge hid those cut off at the next

- **Found by** a model-made test of the fixes for the close.
- **Showed:** twelve voters moved off a stopped edge, and eight were cut off when another died before zero. In most runs their timely votes were answered `closed`, and the final was `exact`.
- **Failed attempt:** counting silent and moved voters for each lost edge. The case held only by luck.
- **Cause:** in the failing run that we traced, the twelve had gone to the edge that died next. So that edge had twenty voters, of whom twelve moved again, and the close awaited a lost edge's voters only if most were silent. Unknown tokens, the first suspect, played no part.
- **Fix:** four silent voters are awaited if they are a quarter of their edge's. That some know another door says nothing of the rest. Where renewed tokens are matched between two samples, the silent must also outnumber the movers, or what chance explains.
- **Second failed attempt:** any four. Five of forty who closed their pages then forced the close (`restarted-leader-forgets-movers.mjs`), and some leave at every edge's death.
- **Test:** `LostEdge.ItsVotersAreAwaitedThoughMoreOfThemHaveMoved` and `tests/bugs/record/earlier-movers-hide-a-lost-edge.mjs`.
- **Cost:** a quarter who [leave as their edge dies](lost-edge-leavers.md) force the close if it stays away. It took most before.

## What cannot be told apart

Take an edge that dies, and a set of its voters. In one run they close their pages just then, and their goodbyes die with the edge. In the other they tap, and reach no door. No node gets a packet from them in either, and the movers act alike in both.
So the close does the same in both, and a rule can only choose the share at which it changes sides.

| Share | The close | The run that it gets wrong, expected to fail |
|---|---|---|
| Under a quarter, or under four | does not wait | `LostEdge.ItsVotersAreAwaitedThoughTheyAreUnderAQuarter` |
| From a quarter | waits, and says `forced` | `LostEdge.FourOfNineWhoNeverReturnDelayNothing`, which passed before this fix |
