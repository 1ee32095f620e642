# An edge without viewers misses that its links fail (open)

- **Found by** a model-made review: `FailingLinks.MakeTheirEdgeGiveWayUntilTheyHold` failed under 3 of 61 reshuffles.
- **Cause:** the edge's only viewer left in the first silence. The edge then sent only its post each second, and in those runs its posts hardly waited, so it had seen too little fail.
- **At first only the test changed:** a newcomer joins there after each silence, so its links are in use. None of 151 reshuffles fail that, but it is an easier story.
- **Test:** `IdleEdges.GiveWayUntilTheirLinksHold` plays the old story 60 times, and is expected to fail. In 12 of 150 plays the edge did not give way. No promise broke in any.
- **Not tried:** pinging an idle edge's links more often. It has nobody to send away, and learns from its next viewers.
