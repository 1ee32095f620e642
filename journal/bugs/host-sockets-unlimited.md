# One host's token took all of an edge's connections

**Found by** a model-made test of the API.

**How it showed.** 512 idle sockets on `/v1/feed`, and 503 for everybody else.

**Cause.** Only `/v1/watch` counted a token's sockets.

**Fix.** Feeds count towards the same 16.

**Test.** `OpenSockets.AHostsSeventeenthSocketEndsItsOldest`.

**Cost.** None.
