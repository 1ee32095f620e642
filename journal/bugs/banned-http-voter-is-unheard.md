# A banned HTTP voter could not sign off

- **Found by** a model-made test of bans.
- **Showed:** its sign-off got 403, and it stayed unheard with no fault.
- **Cause:** the ban refused the call before the roster heard of it.
- **Fix:** the call is still refused, but it ends the visit first. It makes nobody a voter.
- **Test:** `DoorsVoters.AreClearedByASignOffThatIsRefusedForABan`.
- **Cost:** that refusal waits for one commit. A banned voter who never signs off stays unheard, like any other on HTTP.
