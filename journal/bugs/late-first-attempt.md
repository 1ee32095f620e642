# A call that was given up undid later ones

**Found by** three model-made tests, of the API, of the clients and of a record of calls.

**How it showed.** An edge was paused. `unblank` timed out there and was repeated elsewhere, `blank` was answered 200, and the edge woke and ran the first attempt. Behind nginx the platform saw only 200s.

**Cause.** Commands were safe to repeat, but had no order. The kernel keeps a request for a paused process, and the edge's deadline began only when it read it.

**Fix.** Fences (`stage/fences.h`, and "A command's way" in the architecture). They also cover a command that a link holds up after the edge has sent it, a resend to a new leader, and a create's `next`.

**Test.** `Door.ACallWhoseCallerHasHungUpUndoesNothing` and `Fenced.*`, and `tests/bugs/api/call-behind-a-cut.py`.

**Cost.** One more round trip to the leader and one to the caller for those commands. On a busy loopback, the median call took 3.5 ms against 1.2 ms for one caller, and 27 ms against 2 ms for four, where nodes batch their wake-ups. Of 9,600 calls by 32 callers at once for one host, 30 were 503. It takes 8 KB for each shard's leader. Links changed. A client that half-closes gets 503 for them, so `DoorFuzz.HttpRequests` now waits before it half-closes behind a `PUT`.

Designs that were thought through and dropped:

- A condition on `version`: `blank` on a blanked host does not raise it, and today's callers send none.
- An age limit: nginx gives up after 2 s and the example after 1 s, and a frozen VM's clock stands still.
- Refusing any fence from before the battle's last command: N callers at once would need N rounds. Comparing fences with each other lets them through in order.
- Serving a half-closed caller that acknowledges the probe: a TCP proxy passes a close on as a half-close, and acknowledges it too.

The first fix only asked the kernel whether the caller had hung up. A plain network cut defeated it in two runs of two: the closed socket resends the request after the cut, and its FIN waits for that to be acknowledged. Hence the probe.

A caller that leaves its connection open still counts as waiting. So does a proxy that has not yet heard of the caller's close.

A model-made test of the first fix starved an edge 70 ms away with 21 calls a second for another host. Fences are now kept for each thing that can be undone. A stream of calls about that same thing can still make a farther caller's `unavailable`.

**Still open** is a cut between the platform and a proxy (`tests/bugs/api/late-call-behind-nginx.py`, from a model-made test). The proxy gets the resent request before the close, and acknowledges the probe itself.
The edge sees the same bytes at the same times as from a caller who has just made that call, so no fix at the edge is possible. It needs an order from the caller, such as a number on each call, which was not built.
