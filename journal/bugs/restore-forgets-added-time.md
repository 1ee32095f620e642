# A restored stage forgot an extension, and called the early close exact

- **Found by** a model-made test of restores, once, on real processes.
- **Showed:** the stage went back to before an extension while the tally stayed whole. The battle closed at its first zero as `exact`, though viewers had been shown more time.
- **Cause:** only the stage's log knew of added time.
- **Fix:** the lanes keep how much was added. If they know of more than the battle has at its timed close, the result is `forced`. A platform that repeats its extension gets an `exact` one.
- **Rejected:** adding the time back. The lanes lack the extension's name, so its repeat would add it twice. Calling the battle `lost` would drop gifts that are all there.
- **What remains:** an extension does not wait for the tally, so one that no lane has heard of is still forgotten.
- **It brought a bug,** which a model-made test of the fix found. Added time made the stage forget that the lanes had logged a removal, so a close in the tally's outage gave no final. The two are now tracked apart.
- **Tests:** `Restored/RestoredExtension.*` and `RestoredWinners.NeedNoTallyAfterAConfirmedRemovalThoughTimeWasAddedSince`.
- **Cost:** one entry in each lane for each extension or overtime, in battles that are created in format 10.
