# A long outage in the finale left no voter recent

- **Found by** a model-made test of the timed close.
- **Showed:** after an outage of 55 s the wrong host won, and `unheard_recent_voters` was 0.
- **Cause:** the minute counted back from the postponed zero.
- **Fix:** it counts back from the first scheduled zero, also in overtime.
- **Test:** `OwnWord.IsMissedAsRecentAfterALongOutage`.
- **Cost:** one stored field.
