# One schedule for all checks

CI took 32 minutes on 32 cores. Its steps ran one after another, and those in real time mostly waited. The aim was 15 minutes,
with no check dropped or eased.

## What the parts cost

These were measured on four cores of a busy machine, so they err high. No run on 32 cores had been made when this was written.

| Part | CPU minutes | Notes |
|---|---|---|
| Plain build | 30 | |
| Sanitized build | 76 | Measured beside other load. I had guessed 60 |
| Cases on real processes | 24 | In 83 minutes of waiting. Most use 0.3 cores, with a peak of one at their start |
| Tests in JavaScript | 6 | Without the auditor. Five of its ten runs took 17 to 41 s and 0.6 to 0.9 cores each |
| Sanitized tests outside the simulator | 29 | |
| Sanitized simulations, without the long ones | about 45 | 490 of 812 took 27 |
| `Growth.Links*`, sanitized | 6 | 4 minutes in two processes. Plain, it takes 71 s in place of 96 |
| Lint | about 70 | From a sample |

## Options

| Option | Outcome |
|---|---|
| One CTest queue for everything | Not built. It cannot list tests before they are built, nor keep two sets of cores apart and hand them over |
| Untimed work at idle priority on all cores | Not built. The cases start sessions, and the kernel shares a core between sessions whatever their priority. So `nice` would not protect them |
| Tests in real time beside the sanitized build | Not built. That build writes 4.8 GB, and nodes would wait behind it to sync |
| Builds first, then two sides with cores of their own | Kept. A replay of the measured times on 32 cores ends after 17 minutes, 4 of them for the builds |

In that replay, booking at least a whole core for each timed job gave 18.1 minutes, and half a core 17.0. Half is safe: 97 light
cases gave their usual verdicts with six or eight at once on four cores, beside four compilers.

## Measuring on a crowded machine misleads

A starved test shows the share that it got, not what it needs. Three cases with video measured 0.6 cores, and failed. A fourth
failed in a later crowd, and `FleetRun.ViewersWhomTheirMachineTurnsAwayLeaveIt` did so under the sanitizers. Each passed with
more room, apart from `grainy-camera-stops-host`, which passed in the next crowd. So the first weights give 2 or 3 cores by hand to
whatever runs a browser or an encoder, and 6 to that load run. Weights from a full run on a quiet machine should replace them.

## What is left

The timed side's cores are about three quarters idle, which is the price of its slack. Measured weights should free some. Names that
clash split the 20 test programs into many small batches, each of which reads all headers again. Renaming them might save 20 CPU minutes.
