# The answer to an early sign-off did not show that it was early

- **Found by** two model-made tests of the manual.
- **Showed:** after a stop of the clock, an HTTP page that followed the manual was unheard.
- **Cause:** the manual said to look for the time left, which a token's answer lacked.
- **Fix:** that answer has `time_left_s`.
- **Test:** `DoorsVoters.AreNotClearedByASignOffWhileTheCountdownShowsTime`.
- **Cost:** none.
