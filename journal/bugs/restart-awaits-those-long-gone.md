# After a restart, the close awaited voters who had gone long before

- **Found by** a model-made test of [the fix for a full stop](voters-forgotten-by-a-full-stop.md). It was never released.
- **Showed:** 24 of 36 viewers dropped out one by one, with no goodbye. After the leader's machine had restarted, the close came 69 s after zero, as `forced`.
- **Cause:** the count in the log had everybody who had not said goodbye in the last minute.
- **Fix:** it leaves out one who dropped out while others were still heard.
- **Test:** `tests/bugs/record/restart-awaits-those-long-gone.mjs`, which failed before the fix.
- **Cost:** a minority that was cut off while others were heard is not awaited after a full stop. [A majority is](stop-forgets-the-silent.md).
- **Open:** the count also has tokens that opened HLS once and left, since a player shows its token only then. If they are most, and no playlist is asked for after the stop, the result is `forced` (`restart-awaits-past-players.mjs`, expected to fail). Release 0.6.0 said `exact` there, but lost the votes of players who were cut off, which is worse.
- **Not chosen:** dropping players from the count sooner than 15 s after the last playlist, or unless they have voted. Players who were cut off just before the stop give the stage the very same signs, and their votes would be lost.
