# A new leader forgot that the close was waiting for voters

- **Found by** a model-made test of the core.
- **Showed:** 20 voters were cut off across zero. As 12 came back, the shard's leader was killed. The next one closed at once as `exact`, and the timely votes of 8 who were 3 s behind were `closed`.
- **Cause:** only the leader's memory held who was awaited, and since when.
- **Fix:** cuts record the last moment of such a wait as they do a loss. A leader that inherits one from around zero also awaits those who have been silent since.
- **Test:** `Voters.WhoComeBackSlowlyAreAwaitedByTheNextLeaderToo` and `tests/bugs/record/handover-forgets-awaited.mjs`.
- **Cost:** after a change of leader the quiet time is 4.5 s, even if all are back. It counts from the last cut, so it is up to a second short for a return that the election hid.
