# Lossy links passed for a lag

- **Found by** CI, in `tests/bugs/clients/lossy-machine-keeps-its-work.mjs`. No release had it.
- **Showed:** an edge that lost 45% of its packets kept its viewers, who missed up to 30% of their pictures. The case failed in 27 runs of 60, and in none of 40 with 0.9.0.
- **Cause:** the fix for long lags excused a silence, and a missing segment, by the way's measured slowness. But resends make round trips slow too, so [failing links](lossy-machine-keeps-its-work.md) excused themselves.
- **Fix:** a slow round trip counts as a lag only if its link has lost no packet since the last slow one. Only a lag gives those excuses.
- **Tests:** that case, and `LateAnswers.AreExcusedByALagButNotByResends`. The case then failed in none of 80 runs, with 12 or 16 at once on seven cores. With 20 at once beside a build, it failed in 4 of 60.
- **Cost:** a lag's first round trip may not count, since TCP resends needlessly then. The next is timed at once.
- **Failed attempt:** a story in the simulator, with 45% of the time dark in slices of 10 ms, went the same with and without the fix.
