# `watch` named a winner of a forced result

- **Found by** a model-made test of the commands.
- **Showed:** "Votes missing. Winner: Bo", where the player said that Bo is ahead and the panel showed no crown.
- **Cause:** the status line, which bridges show too, only put a warning before its usual words.
- **Fix:** it says "Votes missing. Ahead: Bo".
- **Test:** a line of the scoreboard's test of the status, in `tests/media/drawing_test.cpp`.
- **Cost:** none.
