# A region that was declared dead still forced closes

- **Found by** a model-made test of restarts and restores.
- **Showed:** five voters were lost with their region, which was drained 29 s before the close. That came 64 s late.
- **Cause:** only the rule for a silent region looked at the drain. The rules for a lost edge's voters and for a missing majority did not.
- **Fix:** the audience leaves out the lost lives of such a region, for all rules at once.
- **Test:** sim: `Regions.ACloseAwaitsNoCrowdOfOneThatIsDeclaredDead`.
