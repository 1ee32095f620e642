# Holds kept a resumed viewer's first segment waiting

- **Found by** random seeds 13003349 and 13003945 of `f2f3469`.
- **Showed:** a viewer with 40 open votes moved to a healthy edge, which had its next segment and did not send it for 5 s.
- **Cause:** a connection that began as a viewer's second may be sent only about 30 bytes a second before its first segment, and that segment waits for every queued message. Votes' answers used the burst up.
  Holds with their Receipts, pings and taps' answers were then queued faster than they left.
- **Fix:** before its first segment, a connection gets a Hold only if that can go at once. Both seeds then have their segment within 15 ms of its arrival at the edge.
- **Test:** `SecondConnection.GetsItsFirstSegmentAtOnce*`.
- **Cost:** none that was seen. Such a Hold would have waited as long in the queue.
