# An edge that was cut off served a taken-down battle for 13 s

- **Found by** a model-made test of the clients, in 3 runs of 3. It withheld the playlist after 1.6 s, but went on serving the bundles and segments that it had.
- **Cause:** only the playlist and an ended battle's segments asked whether the edge could hear of a take-down.
- **Fix:** every fetch for a token or a signed address does. A listed bundle then waits for the outage's end, or sends a proxy to another edge.
- **Test:** `HlsBundles.AnEdgeThatIsCutOffServesNoneThatMayBeTakenDown`.
