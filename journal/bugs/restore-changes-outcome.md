# A battle that closed again after a restore changed its outcome

- **Found by** a model-made test of [the fix for closes after a restore](close-before-lanes-are-heard.md).
- **Showed:** a stage is restored from the middle of a timed battle, long after its close and while the tally is away. The final was `exact`, and comes back as `forced` with the same points. A `forced` one came back as `exact`, which hides that votes are missing.
- **Cause:** the lanes' seals gave the points back, but only the stage's lost log knew how the battle had closed.
- **Fix:** a seal says whether the close was in time or forced, and the lane keeps that and reports it as `exact`, `capped` or `forced`. A stage reads a lane's report only while that lane counts on, so a seal that it meets there is from a close that it has lost. It takes that outcome in place of its own.
  While other lanes are unheard, its own seals say nothing, since one of those may know better.
- **Tests:** `Restored.AnExactFinalStaysExact*`, `Restored.AForcedFinalStaysForced*` and `tests/bugs/storage/restore-changes-outcome.py`, all seen to fail without the fix, and `LaneState.ASealKeepsItsOutcomeThroughASnapshot`.
- **Cost:** no bytes, but new values: lane format 6, shard format 7 and link version 7.
- **Out of reach:** a close whose seal no lane had logged, or had logged under 0.6.0 or earlier. Only the disks that were given up knew its outcome, so the battle reopens, as the manual says of a restore.
