# Three of the simulator's checks had passed by luck (open)

- **Found by** the simulator. New messages for usage changed its random choices, and five checks then failed with their seeds and limits unchanged. Two got a fix: [the slow relay](slow-relay-takes-new-renditions.md) and [the slight lag](slight-lag-passes-for-a-full-link.md).
- **Fix:** none for these three. They are marked as known bugs, with the same seeds and limits.
- **Cost:** they no longer guard against a change that makes these cases worse.

| Test | What shows | Cause |
|---|---|---|
| `StolenCores.CostNoPictureThoughTheLinkIsLeftTooNarrow` | 17 bridges at 250 ms, and 2 at 500. Of 16 reshuffled runs, 3 failed before that change and 4 after it | Not traced. [Earlier traces](../stolen-cores.md) had viewers too far behind before they moved |
| `Hiccups.Heal/mixer_cpu_and_mixer_loses_stage_for_1s`, at 250 ms | The mixers stay full | The bug of `BusyMixers.*`, which was known to show in 6 of 10 reshuffles |
| Random seed 78 | A viewer is live 280 ms too late after its own stall | It votes and switches on a thin rung with 1 s segments, and its bridges come 0.8 s apart. That looks like the known issue of answers that share the cap |

## Known bugs that had stopped showing

| Test | It showed in | Now |
|---|---|---|
| `StolenCores.*LeftTooNarrow` | 3 of 20 reshuffles | It plays until it shows, 10 times at most |
| `IdleEdges.*` | 7 of 12 fresh sets of 60 seeds | Up to 400 seeds |
| `FullLinks.*LeftRoom` | 6 of 12 fresh sets of 16 seeds | Up to 64 seeds |
| `ASlowerEdgeInAFinale.*`, the bridges | 31 of 40 reshuffles | The other mark had made the test count as skipped |
| The same, the late close | None of 40 | The close must be in time |

With sanitizers they play no more than before.
