# Voters who moved off one edge hid those cut off at the next

- **Found by** a model-made test of the fixes for the close.
- **Showed:** twelve voters moved off a stopped edge, and eight were cut off when another died before zero. In most runs their timely votes were answered `closed`, and the final was `exact`.
- **Failed attempt:** counting silent and moved voters for each lost edge. The case held only by luck.
- **Cause:** in the failing run that we traced, the twelve had gone to the edge that died next. So that edge had twenty voters, of whom twelve moved again, and the close awaited a lost edge's voters only if most were silent. Unknown tokens, the first suspect, played no part.
- **Fix:** four silent voters of lost edges are enough, as in `spec/close.pml`. That some know another door says nothing of the rest. Where renewed tokens are matched between two samples, the silent must also outnumber the movers, or what chance explains.
- **Test:** `LostEdge.ItsVotersAreAwaitedThoughMoreOfThemHaveMoved` and `tests/bugs/record/earlier-movers-hide-a-lost-edge.mjs`.
- **Cost:** four who [leave as their edge dies](lost-edge-leavers.md) force the close if it stays away, now also beside more who move. In a large battle that is a sixteenth of its voters.

Two tests had asked for an `exact` result with four gone of nine, and five of forty: `LostEdge.AFewOfItsVotersWhoNeverReturnDelayNothing` and `restarted-leader-forgets-movers.mjs`. No node can tell their stories from this bug, and [the order of promises](../hearing-the-voters.md#the-order-of-promises) puts the wait first. So both now have three who leave.
