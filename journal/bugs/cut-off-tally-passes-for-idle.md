# A draining tally cell that was cut off passed for idle

- **Found by** a model-made test of the operator's tools.
- **Showed:** after a cut of 7 s, `--remove` passed though a lobby was placed on the cell. That battle's gifts were then answered 503.
- **Cause:** only the tally was asked. It knows of a battle without votes only while the stage's link lasts.
- **Fix:** each stage member reports the cells that its battles need, from its log.
- **Test:** `EditChecks.NoTallyCellIsIdleUnlessEveryStageSaysSo`.
- **Cost:** the field `needs_cells` in `/status`.
