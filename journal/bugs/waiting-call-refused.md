# Behind nginx, a call whose caller waited was answered 503

*Since 0.9.0, [conditional calls](../conditional-calls.md) have replaced this fix and most of its tests.*

- **Found by** a rerun of the model-made script that first showed `late-first-attempt.md`. It failed in 3 of 4 runs after the fix for nginx.
- **Showed:** an edge was paused, and `unblank` got 503 after 6 to 8 s.
- **Cause:** nginx's log showed fences of two terms. The preferred leader had got its log back while the call waited at the paused edge, and a new leader refused every fence that was dated back to before its term.
  Each of the four further passes also picked an edge at random, and so could wait for the paused one again.
- **Fix:** every member notes when each thing's last command reached it (`stage/commands/command_times.h`), and a new leader starts from those times. The answer to a dated command waits for 25 ms, as naps put up to 15 ms of error into those times
  and a caller's next connection can come 10 ms after its last fence. The recipe sends further passes to the edge that has just answered, and to any edge only if that one fails.
- **Test:** `tests/bugs/api/waiting-call-behind-nginx.py`, and `Fenced.ANewLeaderServes*`.
- **Cost:** 25 ms for each such command through nginx, 8 KB for each shard on each member, and 8 bytes for each entry in memory.
- **Wrong guess:** that the fence's way to nginx, which counts as age, was slow four times in a row.
- **Dropped:** the entry's `proposed` time, which errs on the old side, and here that is the unsafe one. The time of applying comes too late on a follower.

A call is still 503 if it was committed just as its leader failed, or if the new leader has restarted or taken a snapshot over since the connection opened. Its repeat is served.

## With HTTP/2

nginx keeps an HTTP/2 connection for 5 s, whatever a location says. A back end's second change of one thing on it was 503 for that long, where 0.5.0 served it.

- **Fix:** nginx numbers a connection's requests as they come, which is as they were sent. A call passes if the thing's last one came earlier on the same connection. The first of such a chain has passed by its age.
- **Test:** `Fenced.CallsOnAnOldConnection*`, and the HTTP/2 case of `one-name.test.js`, which used to repeat its calls.
- **Left:** the order is not known to a new leader, and changes from two connections still wait for the older one's end.

The 5 s also end HLS players' connections. hls.js in Chromium played for 45 s through the recipe with TLS and HTTP/2, behind a delaying proxy, on 9 connections against 1 with `keepalive_time 1h`.
No request failed up to 300 ms. It had no further stall at round trips of 40 and 150 ms, and one of 0.2 s at 300 ms. At 600 ms it stalled over 60 times either way. No promise covers an HLS player's pace, and a longer limit would refuse a back end's calls for as long, so it stays.
