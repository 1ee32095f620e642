# A first vote at full edges missed the close

- **Found by** a model-made test of regions.
- **Showed:** after an edge's crash, a vote and a gift missed an `exact` result with 0 unheard.
- **Cause:** full doors stopped counting once all listed voters were heard.
- **Fix:** after a loss, every full door of the battle holds the close again, as in 0.8.0.
- **Test:** `AFullDoor.HoldsTheCloseThoughAllVotersAreHeard`.
- **Cost:** such a close waits until doors have been open for 4.5 s.
