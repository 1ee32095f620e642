# A voter whose run was ended could not vote

- **Found by** a model-made test of the system's limits. 195 of 700 voters sat out a finale, and the result was `exact` with nobody unheard.
- **Cause:** on RunEnded a client sent Leave and forgot its countdown, so it refused each vote as `not_enrolled`.
- **Fix:** a voter who joins again within 0.5 s keeps its visit and its countdown, and the close waits for it as for any other. That countdown learns of no added time, so it can only show too little.
- **Test:** `ShortEdges.CountTheVotesOfThoseWhoseRunsTheyHaveEnded`, and three conformance traces.
