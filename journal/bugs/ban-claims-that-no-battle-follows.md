# A ban said that no battle follows, where it could not know

- **Found by** a model-made review, by reading.
- **Showed:** a ban on an ended battle whose chain passed through a removed cell was answered that all later battles had ended.
- **Cause:** a removed cell counted as the chain's end.
- **Fix:** the refusal says what it knows, and asks for the ban in the running battle. The chain itself has gone with that cell.
- **Tests:** `Bans.OneAfterTheEndDoesNotClaimToKnowWhatFollowsARemovedCell` failed without the fix.
