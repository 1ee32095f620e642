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

## Back to 30 minutes, and idle priority

By 0.10.0 CI took 30 minutes again. A replay of the weights put the builds at 190 core-minutes, the sanitized simulations at 180 and the lint at 90. Timed jobs booked 376 and used 122.
Even perfect packing would have given 19 minutes, so it took [less work](build-time.md#clang-for-the-sanitized-build) as well.

Idle priority was dropped above because `nice` works only within a session. But a session has a priority of its own, in `/proc/self/autogroup`.

| Beside a busy loop with | A probe woke late by |
|---|---|
| `nice` or `SCHED_IDLE` | 8 ms in the median |
| A session of priority 19 | 0.15 ms, and 4 ms at most |
| The same, in a full run with other work on the machine and a load average of 76 | 0.1 ms, and 6 ms at most |
| That, with a time slice of 1 ms for the probe | The same median, and 4.8 ms at most. Dropped |

Untimed jobs now have both: the session's priority shares the core, and `SCHED_IDLE` makes the core look free to a thread that wakes up. Each timed job has a session too, since all threads of one share its weight.

| Replay on 32 cores, each row adding to the last | Minutes | With 30% more CPU time for every job |
|---|---|---|
| 0.10.0 | 30 | |
| clang, and weights for the 48 jobs that had none, by the first estimates | 24 | |
| Idle priority and clang's builds, with the old weights of all tests | 17.8 | 23.2 |
| Measured times of the sanitized simulations, and of those 48 | 16.6 | 20.4 |
| The lint's measured time, and few untimed jobs beside the builds | 16.5 | 19.1 |
| All weights from a full run | 14.8 | 19.0 |

The first two rows come from another replay than the rest. These take the builds to need 135 core-minutes, of which 60 are measured and the plain and released builds' are estimates.
Most of the 48 took under 20 s and half a core, and had been planned with 60 s on two or four.

The first full run was made on a machine that was also full of other builds and tests. Its builds queued behind those and partly came from a cache, so their 13.5 minutes mean nothing.
A later run of 029d9e4b, in a fresh clone on an idle machine, passed in 15:15: the builds ended after 4:34, and all jobs took 430 CPU minutes.
All that followed took 11:38, where the replay had 11:42. Eight of 8,606 jobs failed, none by chance: the two in real time failed in every repeat on four other cores, and the rest need no clock.

That run showed two mistakes:

- **Idle jobs are not free beside a build.** Sixteen compilers share one session's weight of 1,024, so a session of weight 15 takes a fifth of each one's core. Every timed job waits for the builds, so only one untimed job in eight now runs beside them.
- **A long idle job can take two or three times its CPU time.** One took 13 of the 20 minutes after which it is killed. Its waits for a core no longer count. Splitting the seeds further would have dropped the check that 31 of them try every promise.

The weights from that run may be low where a job was starved. So a timed job's peak fell only as far as its CPU time did.

## A slower processor

On 32 otherwise idle Xeon cores the builds took 12 minutes where they take 4.5, and two cases with browsers failed while their threads waited for cores. Jobs booked what they need on the fast machine.
A run now begins by timing one compile on every core at once, which also sees two threads that share a core, and timed jobs book that many times their recorded cores. It costs about 2 s.
The builds' own CPU time was not taken as the gauge, since a run of one case builds nothing. No slow machine was at hand, so only the arithmetic is tested.
