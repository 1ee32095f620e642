# Checks that failed now and then

CI failed on a commit that had just passed it, in the auditor's run with links that lose a quarter of their packets. The log was cut
before the broken promise, so the report now ends with it. To find more of the kind, we looped the tests in real time for an hour on
five cores that were mostly 70 to 100% busy. In CI their cores are about a third busy.

## Causes

| Where | Seen | Cause | Change |
|---|---|---|---|
| `terms`, in the lossy run | In CI, and in 11 of about 40 runs | Two pongs in a row were held up, so the edge stated 1.3 s and the round trip that it had measured. The auditor took every round trip for under 0.1 s | The bound gives way, by up to 4 s, only on a connection whose round trips were held up |
| `stop` | Once | The edge exited right behind its last Goodbye, and a viewer sent a tap just then. We take the lost Goodbye for a reset, but captured no packets | The edge waits for its lingering sockets |
| `bridge_identical` | Once | Cuts of over 15 s ago come from the reel, which had neither the bars' lengths nor the style. Fetched early and late, 17 of 18 H.264 bridges differed | With both in the reel, none differs |
| Three doctored records | Four times | A real stall rightly excused the lie | The lie removes that stall |
| `restart` | Twice, while the auditor stalled for 60% of the time | It moderated a battle after the final | It stops moderating before it ends a battle |
| `gift_points` and `apart` | By reading | Chance could leave nothing to check: for `apart`, once in 243 runs | One fixed gift is repeated, and battles that all fall in one cell are made anew |

I had guessed that CI's failure was a Join which waited in TCP's back-off after the loss. No run showed that.
We did not have the edge pass over pongs that were sent twice, since it cannot see a loss on the way up.

## Passes

| What | Passed |
|---|---|
| The lossy run alone, after its change | About 130 of 130 |
| The auditor's whole test, after the changes to `stop` and the first two doctored records | 11 of 13. The others showed `restart` and `bridge_identical` |
| `upgrade` | 7 of 7. Eight earlier runs had a stale `build-ahead`, and failed for that |
| The files in `tests/web` | 83 of 83, of which 11 were `staying-live` |
| The files in `tests/integration` and `tests/fixtures` | 24 of 24. One more failed since the program had been copied out of its build |
| C++ tests in real time, plain | All, once or twice each |
| Sanitized: `system`, and the long ones of `ingest` and `load` | 105 of 106 |

Two failures were left alone. `FleetRun.ViewersWhomTheirMachineTurnsAwayLeaveIt` books 6 cores when sanitized, and failed with 2.7.
In the run with 60% of stalls, a viewer also gave up a tap before the auditor had read its connection's opening.

## Time

Ingest's tests had no weights, so three of a minute each started last, and kept 20 cores from the lint. They now start early.
The sanitized build takes [a seventh less time](build-time.md). Neither gain was timed in a whole run.
