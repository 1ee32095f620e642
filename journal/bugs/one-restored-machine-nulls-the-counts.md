# One restored member made later results forget their voters

- **Found by** a model-made test of storage, on real processes.
- **Showed:** one member was restored and caught up. When the other two crashed later, a new battle closed with null counts.
- **Cause:** the stage read at its start whether its folder was a copy, and kept that for the life of the process.
- **Fix:** the log tells its machine, for each election by all, whether that is the first to admit this process on a copy.
- **Tests:** `Restore.OfOneMemberCostsNoCountWhenTheOthersCrashLater` failed without the fix.
