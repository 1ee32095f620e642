# `watch` named a winner of a forced result

- **Found by** a model-made test of the commands.
- **Showed:** "Votes missing. Winner: Bo", where the player said that Bo is ahead and the panel showed no crown.
- **Cause:** the status line, which bridges show too, only put a warning before its usual words.
- **Fix:** `watch` says "Votes missing. Ahead: Bo".
- **Test:** `View.AnInexactResultHasNoWinner`.
- **Cost:** bridges and the plain panel keep the old words.
- **Failed attempt:** changing the shared line changed the bytes of existing battles' bridges at an upgrade, as a model-made test of this fix found. That needs a new codec version.
