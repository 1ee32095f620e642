# A load test failed on a slower machine, under the sanitizers

- **Found by** CI, on a machine whose jobs took 30 to 60% more CPU time than in two runs that had passed.
- **Showed:** `FleetRun.ViewersWhomTheirMachineTurnsAwayLeaveIt` counted 1,024 packets of dials between machines, against a limit of 700. On five busy cores it failed 4 of 4 runs, with 832 to 5,056 packets and broken `gapless`. The plain program counted 0 there.
- **Cause:** the test wants two edges to run out of places at 1,400 viewers each. Sanitized, they and their generators run out of CPU at about that number. Viewers' questions for an edge then time out and are repeated on other machines, and the count takes those dials for viewers' own. So the test measured speed, which it must not. It had [failed before](../steady-checks.md), and was only given more cores. Those do not help a process with one thread.
- **Failed attempt:** a tenth of the viewers and places. A scenario has at least 20 viewers, which are then spread over all edges, so nobody is turned away.
- **Fix:** the plain build runs the test unchanged, and the sanitized one skips it. Both run a new test, in which the edges run out of bitrate at about 190 viewers. It allows no picture across the network at all, where the old one samples dials.
- **Test:** `FleetRun.ViewersWhomTheirMachineTurnsAwayGetNoPictureAcrossTheNetwork`.
- **Review:** a model-made review sent every fourth viewer across the network. The new test then failed in both builds, and the old one passed. Unchanged, the new one passed 20 of 20 sanitized runs and 10 of 10 plain ones, on five cores of which a third was taken away.
- **Cost:** no sanitized run on real processes has thousands of viewers.
