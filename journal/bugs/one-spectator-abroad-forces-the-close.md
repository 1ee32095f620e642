# One spectator who had left a dead region forced the close

- **Found by** a model-made test of the wait for a silent region's spectators, which caused it.
- **Showed:** the spectator watched at home again, yet the result was a minute late and `forced`, with 1 unheard.
- **Cause:** edges reported only their number of spectators, so nothing told that one had moved.
- **Fix:** each edge [lists its spectators' visits](moved-spectators-are-forgotten.md). One who has watched elsewhere since the loss is neither awaited nor unheard.
- **Test:** `Regions.ACloseDoesNotAwaitADeadOneWhoseSpectatorHasMoved`.
- **Cost:** one more entry in the roster for each edge with spectators.
- **Open:** a dead region still forces the close if it served HLS, or had a spectator who is gone or not listed. That is likely in any large battle.
- **Not taken:** ending the wait for spectators. Those who sign in while their region is cut off would lose their votes again, which is worse.
- **Not taken either:** ending it for a region that fell silent long before zero. Its edges keep the votes that they have read, and today those count (`Regions.ACloseAwaitsOneThatWasIsolatedOverAMinuteBeforeZero`).
