# A step of the wall clock passed for a VM's pause

- **Found by** a model-made test of clocks, on real processes.
- **Showed:** after a step of 5 s on an edge, bridges replaced pictures and taps were refused.
- **Cause:** the end of any session confirmed a pause, and idle sessions end all the time.
- **Fix:** only a session that breaks is such a sign. A peer's real failure within 1.5 s of a step still is.
- **Test:** `BridgeRenditions.AnIdleLinksEndMakesNoPauseOfAClockStep`, which fails without the fix.
- **Cost:** none known.
