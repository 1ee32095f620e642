# `status` called a stop safe although the other members could not reach each other

- **Found by** a model-made reading of the operator's tools, and then shown on three machines with one link cut.
- **Showed:** the leader reached both followers, so there was no `UNSAFE`. Without it the cell has no majority.
- **Cause:** voters were counted, and their links were not.
- **Fix:** a member is safe to stop only if another voter reaches a majority without it.
- **Test:** `CellView.AMemberIsUnsafeToStopIfTheOthersCannotReachEachOther`.
- **Cost:** none. A member that is cut from its leader still counts as missing, which errs on the safe side.
