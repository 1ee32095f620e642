# A ban that kept a viewer out was in no record

- **Found by** a model-made test of the fix for [failed-ban-is-listed](failed-ban-is-listed.md), on real processes.
- **Showed:** a ban was answered 503, and the viewer's votes were refused. The battle ended before the repeat, and its events had no ban.
- **Cause:** that fix left the event to the repeat, which changes nothing after the end.
- **Fix:** the stopgap is listed as `banned_here`. It is stored as a `banned` with a subject.
- **Tests:** `tests/bugs/api/working-ban-is-no-event.py` and `Match.ItsHistoryHasAnEndAfterTheCloseAndTellsABanThatFailedApart`.
- **Cost:** a new kind of event, from format 10. `banned_viewers` still counts only completed bans.
