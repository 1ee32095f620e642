# An edge without viewers misses that its links fail (open)

- **Found by** a model-made review: `FailingLinks.MakeTheirEdgeGiveWayUntilTheyHold` failed under 3 of 61 reshuffles.
- **Cause:** the edge's only viewer left in the first silence. The edge then sent only its post each second, and in those runs its posts hardly waited, so it had seen too little fail.
- **At first only the test changed:** a newcomer joins there after each silence, so its links are in use. None of 151 reshuffles fail that, but it is an easier story.
- **Test:** `IdleEdges.GiveWayUntilTheirLinksHold` plays the old story 60 times, and is expected to fail. In 12 of 150 plays the edge did not give way. No promise broke in any.
- **The easier story failed again later,** in 21 of 150 reshuffles. Its newcomers used only one mixer, and one bad machine is never enough.
- **Fix, in part:** for 5 s after it has heard no machine at all, an edge answers the posts of one firm edge on each neighbouring machine that has missed it with a knock, which keeps that link watched. The easier story then failed in none of 150, and the old one in 3 of 7 sets of 60 plays.
- **Tried in vain:** knocking at every firm neighbour that has missed the edge. Full links are missed too, and the pings left 24 of 64 nearly full fleets with a queue, against 8.
- **Cost:** ten pings a second each way to each neighbouring machine, for up to 7 s. Knocking at all their edges doubled an edge's pings, and failed `Growth.*`.
