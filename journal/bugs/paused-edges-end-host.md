# A host was thrown out by the attempts that it had given up

**Found by** a model-made test of the clients.

**How it showed.** After its only edge had been paused for 12 s, `duelcast host` exited with "this token has too many newer connections". It had one.

**Cause.** The host dials about twice a second in a silence, and the kernel queues each attempt with its request. The woken edge upgraded them all before it read their ends. The 17th ended the oldest, which was the live one. The limit came with [the fix for a host's unlimited sockets](host-sockets-unlimited.md).

**Fix.** No connection is upgraded once its client has hung up. Ending first the sockets that have never spoken was considered: behind 16 dead sockets it would let one racing attempt end the other.

**Test.** `OpenSockets.AttemptsThatWereGivenUpEndNoSocket`. The finder's case holds with one edge paused for 15 s, and two for 30 s.

**Cost.** One `poll` for each upgrade.
