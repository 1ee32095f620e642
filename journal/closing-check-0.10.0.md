# The closing check of 0.10.0

This check is model-made, by a model that wrote none of the fixes. It ran on a0145b33, which has the final product code. Each run had two to four cores of a busy machine.

**No record shows a lost vote or a wrong final.** Two open bugs showed, and both are in [Known issues](../docs/known-issues.md). So an upgrade does not keep every promise until it is finalized.

| Run | Seed | Finals | Votes | Faults | Broken |
|---|---|---|---|---|---|
| The checker's `nginx` | 710474 | 41 | 221,816 | 25 | |
| `haproxy` | 709204 | 42 | 233,843 | 21 | |
| `region-isolated` | 717508 | 29 | 32,765 | 1 | Joins, 7 of 159. Back to live, 5 of 6,311 |
| The same again | 717508 | 30 | 31,031 | 1 | Joins, 5 of 190. Back to live, 3 of 4,659. Taps' timeouts, 3 of 111 |
| Its control | 717508 | 39 | 32,264 | 0 | |
| `region-power` | 702404 | 20 | 24,263 | 1 | |
| `matches` | 731173 | 71 | 24,910 | 28 | |
| `storm` | 714494 | 31 | 219,950 | 34 | |
| `spill` | 703788 | 36, one `capped` | 201,597 | 35 | |
| `minority` | 728508 | 39 | 298,464 | 25 | |
| `held-calls` | 710724 | 54 | 17,025 | 14 | |
| `hand-overs` | 732433 | 103 | 20,186 | 40 | |
| The auditor with H.264 and six viewers: `minority`, `all`, `mixer` | 727502, 705286, 718619 | 3 | 13,626 verdicts | 286 | |
| The auditor through an upgrade from 0.9.0 | 1 | 9 | 20,570 verdicts | 83 | |
| That upgrade, with old and new mixers' bytes compared | 1 | 29 | 3,547 | 9 | |
| The checker's matches through it: up, back, up, `finalize` | 1 | 80 | 62,943 | 9 | `forbidden`, 15 of 2,858 |
| The same again | 1 | 71 | 61,360 | 9 | `forbidden`, 13 of 3,823 |

- **[A region's return](bugs/region-returns-late.md)** after 45 s is slow.
- **[A vote's two verdicts](bugs/forbidden-lobby-vote-counts.md)** showed only in battles from before `finalize`. In the second run six refusals from a lobby counted later, and seven counted votes were `forbidden` after a ban. On 0.10.0 alone, none of 6,162 such answers was wrong.

These records do not judge scale, RTMP and SRT, the pages, records, security or most runbooks. No battle ended `forced` or `lost`.

On eb892ad3, another model-made test compared 4,518 segments of old and new mixers, 3,018 of them H.264, and all were equal. It also ran the demo and a first battle from the unpacked package. Real systemd was not run.

## CI's time

A fresh clone of a0145b33 passed in 27:23 minutes on 32 cores, against an aim of 25. The builds took 6 minutes, and both sides of [the schedule](ci-schedule.md) were then full until the end. These gained too little, and were dropped:

| Option | Measured |
|---|---|
| A precompiled header for clang-tidy | Between 11% slower and 12% faster, on four files |
| ASan's options for stacks, quarantine and huge pages | 59 to 65 s for one simulation, against 59 s |
| More inlining or `-O2` under the sanitizers | 51 s for one test of the log either way, and up to 70% longer to compile |
| Starting the widest timed jobs first | At most 0.4 minutes, in a replay |

Untimed work on the timed jobs' cores would gain more, but those tests fail on busy cores.
