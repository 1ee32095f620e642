# The baseline

Commit `e8eccf0` is the first on which `duelcast load scenarios/peak.toml --local --scale 0.002` passed the service bar. Later
versions are measured against it.

That run had 16,000 viewers and 88 battles, thin media and `mix_cpu_ms = 0.2`, on 5 edges, 2 relays, 3 mixers and cells of
three. The 32 cores were shared with compilers (load average 58).

| Figure | Value |
|---|---|
| Tap to display, p99 | 0.799 s |
| Join, p99 | 0.496 s |
| Camera to screen, p99 | 1.78 s |
| Vote answer, p99 | 0.039 s |
| Close to final, p99 | 1.30 s |
| Stall share | 0 |
| Mixed per watched | 1.007 |
| Viewers for each core | 11,002 |
| Internal bytes share | 0.517 |
| CPU seconds | edge 37.0, mixer 26.6, tally 13.8, stage 8.5, relay 1.3 |

A profile soon afterwards put 78% of a mixer's time in the scenario's own configured work, so there is little to win there.
