# Countdowns end early after an outage that a leader with an earlier clock ends

- **Found by** a model-made test of the clients. Releases 0.6.0 and 0.7.0 have it.
- **Showed:** a leader whose clock is 20 s ahead dies, and the stage is out for 12 s. Live viewers then reach zero, and stop voting, with 12 s left.
- **Cause:** a client tells a late cut from a late delivery by `cut_ms`, which is the leader's wall clock. The outage did not show in it, so it passed for the viewer's own delay.
- **Fix:** the leader already measures the gap, for the battle's age. If its wall clock would hide over 0.75 s of that gap, it dates that one cut by the earlier cuts' clock (`MakeDatedCut`). The next cut has its own time again, which clients take for one period later. So released clients are cured too, and a wrong clock does not outlive its leader.
- **Tests:** `VotingClock.ShowsViewersAnOutageThatALeaderWithAnEarlierClockEnds` was 5 to 13 s off without the fix. `tests/bugs/clients/slow-leader-shortens-countdown.mjs` shows it on real processes.
- **Cost:** a new step in the stage's format 8. A countdown can still be up to 0.75 s early after such a gap, which clients forgive at 1% of the time that passes.
- **Not taken:**
  - Adding the gap to the last cut's time. After a whole cell's restart the age can catch up a few cuts later than a right clock does, and that cut would be dated in the future.
  - Having clients forgive a delay that stays through live pictures. Behind a proxy such a delay can be real, and they would then show time that the battle does not have.

Both limits of 0.75 s are now 80 ms, since a dated cut costs only a few bytes (`VotingClock.ShowsViewersNoLessTimeUnderALeaderWhoseClockIsALittleEarlier`).
