# Clients never learnt of edges that were down when they asked

- **Found by** a model-made test of the clients, and of a record of their requests.
- **Showed:** they joined while one edge of two restarted. When the other died they stayed dark, and timely votes missed an `exact` result.
- **Cause:** directions left out every edge that was down or draining, and a client keeps its list for the battle.
- **Fix:** such edges take the places that are free in the list of five, which cures released clients too. The commands also keep the edges that they were given. A longer list was rejected, as the close's wait is sized for a round of five. An edge that is added to the fleet later is still learnt only from a Goodbye.
- **Test:** `FewEdges.ThoseThatAreDownOrDrainingComeLastAndAreNotLeftOut`.
- **Cost:** in a small fleet, a move may spend a turn on an edge that is still down.

With all five named edges dead, the close took a sixth or seventh as its witness, and 96 of 660 timely votes missed an `exact` result. Now only the first five that are not draining can vouch, so it waits or is `forced`
(`Close.TakesNoWitnessThatItsViewersWereNotToldOf`). Those viewers still have no picture until one of their edges returns. Naming all seven would cure that, but with three zones it puts a second edge of a lost zone
into every viewer's round. That was reasoned, and not measured.

**The second fix** names up to eight spares from all over the fleet. A client probes one at each turn after a whole round has failed, and dials it only if it answers, so a round is as short as before.
`tests/bugs/record/all-named-edges-die.mjs` and `Directions.SparesAreOtherEdgesFromAllOverTheFleet` show it. It costs eight URLs in each answer. Released clients still know five edges.

`tests/bugs/record/watch-finds-a-spare.mjs` shows the same for `duelcast watch`, which printed nothing more under 0.5.0.
