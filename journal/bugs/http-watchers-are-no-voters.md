# Viewers who fetched segments were in no roster

- **Found by** a model-made test of the timed close.
- **Showed:** six first votes missed a result with 0 voters.
- **Cause:** only a vote or HLS enrolled a viewer over HTTP.
- **Fix:** a voter's first segment waits for the roster.
- **Test:** `DoorsVoters.IncludeOneWhoOnlyFetchesSegments`.
- **Cost:** one commit before that segment. A page must add its `visit` to these fetches, or it stays unheard.
