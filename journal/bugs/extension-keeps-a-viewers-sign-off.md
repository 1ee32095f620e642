# A viewer's sign-off outlived an extension

- **Found by** a model-made test of the timed close.
- **Showed:** a page signed off, saw time again and tapped. The vote missed a result with 0 unheard.
- **Cause:** only overtime took a sign-off back.
- **Fix:** as for [a stop of the clock](clock-stop-keeps-a-sign-off.md). No extension can come after the stage's zero.
- **Test:** `DoorsVoters.AreNotClearedByASignOffWhileTheCountdownShowsTime`.
- **Cost:** the same.
