# The test of an edge with failing links failed by chance

- **Found by** a model-made review: `FailingLinks.MakeTheirEdgeGiveWayUntilTheyHold` failed under 3 of 61 reshuffles.
- **Cause:** the test. The edge's only viewer left in the first silence. The edge then sent only its post each second, and in those runs its posts hardly waited, so it had seen too little fail.
- **Fix:** a newcomer joins there after each silence, so its links are in use. The silences and the demands are the same. None of 151 reshuffles fail.
- **Cost:** none. An edge without viewers may learn of its failing links only once it has some.
