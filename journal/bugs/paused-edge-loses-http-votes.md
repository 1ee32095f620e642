# A paused edge's HTTP voters had no time to move

- **Found by** a model-made test of the core.
- **Showed:** one edge of three was paused in the grace. nginx passed its votes on after 2 s, by when the battle had closed: a third of the last taps, under `exact`.
- **Cause:** an edge had a stake in the close only with viewers or an open vote, and the loss of one without a stake moves no deadline.
- **Fix:** it also has one while a voter's socket is open, and for 15 s after an HTTP vote. An edge that has taken none of the battle's votes is still not missed.
- **Test:** `Voters.WhoDoNotWatchAtAnEdgeHaveTheTimeToMoveWhenItPauses`.
- **Cost:** such a loss delays the close by 4.5 s.
