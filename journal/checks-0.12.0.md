# Checks on the way to 0.12.0

All are model-made, and ran on real processes on one machine. Each bug has its page in [bugs/](bugs/), or its row in [the known issues](../docs/known-issues.md).

## Fresh tests of 0.11.0's code

| Part | New bugs | What held |
|---|---|---|
| The core under faults | 6, all of voters on HLS or HTTP | 203 closes and 163,000 votes against a checker of its own, with throttled edges, TLS, both proxies and lost unsynced writes |
| Clients and connectors | 9, five of which let barred or off-air media out | 36,000 answers to gifts and withdrawals, and 40 battles behind proxies with TLS |
| The operator's tools | 11, one of which lost acknowledged gifts | 240 random steps over 1,036 battles |

## Attempts to break the fixes

| Fixes | Bugs found | Of those, caused by a fix |
|---|---|---|
| Stored state | 4 | 0 |
| Hosts and their pages | 9 | 3 |
| Voters, clocks and the line | 5 | 4 |
| The fleet file and new keys | 8 | 5 |
| The repairs of those, HLS voters and the proxies | 7 | 2 |

Each pass found bugs, so the last repairs need one too. No outsider has played these: the narrow link at real bitrates, the sick cell's jam, busy cores, HLS's redirect, referrals from the line, the player's return after a minute,
a lane's memory of a second restore, the last repairs of machines' names, and those of an encoder's backlog.

## The main job

6056f684 and e6c6a7c6 each played thin `peak.toml` at 0.01 and 250 ms, in turn and three times each, on a 32-core EPYC VM with no other work. All six runs passed. Waits are p99, in seconds.

| Figure | 0.11.0 | With the fixes |
|---|---|---|
| Tap to display | 0.553 in all | 0.553 in all |
| Camera to screen | 1.05, 1.06, 1.04 | 1.04, 1.04, 1.05 |
| Join | 0.28 in all | 0.27 in all |
| A vote's answer | 0.18, 0.19, 0.19 | 0.19 in all |
| Close to final | 1.25, 0.97, 0.93 | 1.04, 1.29, 1.15 |
| Viewers a core | 7,664, 7,894, 8,532 | 7,672, 8,014, 8,104 |

The fixes cost the calm main job nothing that these runs can show. None has run on many machines.
