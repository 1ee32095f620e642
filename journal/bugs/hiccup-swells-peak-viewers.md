# A hiccup swelled `peak_viewers`

- **Found by** a model-made test of matches, on real processes.
- **Showed:** 20 viewers gave a peak of 33, in one run of three.
- **Cause:** a late report was dated by its arrival, and overlapped the next.
- **Fix:** that of [peak-exceeds-the-audience](peak-exceeds-the-audience.md).
- **Tests:** `UsageUnderFaults.LateReportsSwellNoPeak`. It was later seen to fail with the fix taken out.
- **Cost:** nothing more.
