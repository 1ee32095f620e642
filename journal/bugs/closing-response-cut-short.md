# A slowly read response was cut off

**Found by** a model-made test of cases that other projects have met.

**How it showed.** With `Connection: close`, a reader that paused for 8 s got a reset after half of the page.

**Cause.** The deadlines for flushing, lingering and idling took no heed of unsent bytes, and the kernel soon resets a closed socket whose window is shut.

**Fix.** An HTTP connection that has sent a 200 stays until all is acknowledged. The kernel ends it after 2 minutes without progress. WebSockets and plain refusals close as before, so that a superseded socket holds no place.

**Test.** `Http.AReaderThatPausesPastEveryDeadlineGetsItsWholeResponse`.

**Cost.** Such a connection can hold its descriptor for longer.
