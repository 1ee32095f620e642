# One ban before a long chain of lobbies stalled its edge

- **Found by** a model-made test of limits, on real processes.
- **Showed:** before 1,000 lobbies, one ban filled the edge's loop for over 100 s. The viewer stayed in, and 49 others got 6,700 bridges.
- **Cause:** each step copied the whole path and all earlier steps, and the running battle came last.
- **Fix:** one object holds the walk, and the viewer is kept out of the first battle after 1 s. See [bans.md](../bans.md#long-chains-and-waves-of-bans).
- **Tests:** `BansInAChain.KeepTheViewerOutBeforeTheyHaveReachedItsEnd` failed without the fix.
