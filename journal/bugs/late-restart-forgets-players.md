# A stage's restart ended a long wait for HLS voters, as `exact`

- **Found by** a model-made test of [the fix for a full stop](voters-forgotten-by-a-full-stop.md).
- **Showed:** 18 players were cut off across zero, and the close waited. 18 s later all stage members restarted. It then closed `exact`, without their 18 timely votes.
- **Cause:** the count in the log fell to 0 after 15 s without a request, although the close was waiting for them.
- **Fix:** the count does not fall while the close awaits voters.
- **Test:** `tests/bugs/record/late-restart-forgets-players.mjs`, which failed before the fix.
- **Cost:** none known.
