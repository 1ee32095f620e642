# An early outage of the stage forced a calm close

- **Found by** a model-made test of the timed close.
- **Showed:** 70 s without a stage made the result `forced`, with every voter unheard.
- **Cause:** the countdown jumped over the missed cuts, but the close's schedule did not, so the last ping never came.
- **Fix:** the schedule has the countdown's limit.
- **Test:** `OwnWord.IsAskedForThoughTheStageWasOutForOverAMinute`.
- **Cost:** none.
