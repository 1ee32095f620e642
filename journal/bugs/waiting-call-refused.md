# Behind nginx, a call whose caller waited was answered 503

- **Found by** a rerun of the model-made script that first showed `late-first-attempt.md`. It failed in 3 of 4 runs after the fix for nginx.
- **Showed:** an edge was paused, and `unblank` got 503 after 6 to 8 s.
- **Cause:** nginx's log showed fences of two terms. The preferred leader had got its log back while the call waited at the paused edge, and a new leader refused every fence that was dated back to before its term.
  Each of the four further passes also picked an edge at random, and so could wait for the paused one again.
- **Fix:** every member notes when each thing's last command reached it (`stage/command_times.h`), and a new leader starts from those times. The answer to a dated command waits for 25 ms, as naps put up to 15 ms of error into those times
  and a caller's next connection can come 10 ms after its last fence. The recipe sends further passes to the edge that has just answered, and to any edge only if that one fails.
- **Test:** `tests/bugs/api/waiting-call-behind-nginx.py`, and `Fenced.ANewLeaderServes*`.
- **Cost:** 25 ms for each such command through nginx, 8 KB for each shard on each member, and 8 bytes for each entry in memory.
- **Wrong guess:** that the fence's way to nginx, which counts as age, was slow four times in a row.
- **Dropped:** the entry's `proposed` time, which errs on the old side, and here that is the unsafe one. The time of applying comes too late on a follower.

A call is still 503 if it was committed just as its leader failed, or if the new leader has restarted or taken a snapshot over since the connection opened. Its repeat is served.
