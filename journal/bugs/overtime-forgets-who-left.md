# Viewers who left just before overtime counted as unheard

- **Found by** a model-made test of the timed close.
- **Showed:** six who sent Leave after the last ping were unheard.
- **Cause:** the ping had used up their clearing, and overtime took that back.
- **Fix:** a run has one state, which Leave raises.
- **Test:** `OwnWord.ThatItLeavesOutlastsOvertimeThoughItComesAfterTheLastPing`.
- **Cost:** none.
