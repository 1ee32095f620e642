# A call that was given up undid later ones

*Since 0.9.0, [conditional calls](../conditional-calls.md) have replaced this fix and most of its tests.*

**Found by** three model-made tests, of the API, of the clients and of a record of calls.

**How it showed.** An edge was paused. `unblank` timed out there and was repeated elsewhere, `blank` was answered 200, and the edge woke and ran the first attempt. Behind nginx the platform saw only 200s.

**Cause.** Commands were safe to repeat, but had no order. The kernel keeps a request for a paused process, and the edge's deadline began only when it read it.

**Fix.** Fences (`stage/commands/fences.h`, and "A command's way" in the architecture). They also cover a command that a link holds up after the edge has sent it, a resend to a new leader, and a create's `next`.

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

A model-made test found that a `remove` which was given up undid a later seating. It had been left out because nothing undoes it, and the question is what it can undo (`Fenced.AHeldUpRemovalLosesToASeating`).

## Behind nginx

A model-made test cut the platform from nginx, which then got the resent request before the close, and acknowledged the probe itself. We first held that no fix was possible, since the edge sees the same bytes
as from a new call. But the recipe can make nginx say more.

**Fix.** A caller sends its request after its connection has opened, and nginx knows that connection's age. The edge hands nginx a fence by `X-Accel-Redirect`, gets it back with the age, and dates it back (`edge/api/commander.h`).
That is safe for any connection. The recipe closes each after one call only so that old ones are not refused.

**Test.** `tests/bugs/api/late-call-behind-nginx.py`, now with the manual's recipe and five stories, each of which failed before its fix. `Fenced.AFenceThatIsDatedBack*`.

**Cost.** A connection and a TLS handshake for each call through nginx, but for pages and HLS. Those commands pass nginx twice (see also `waiting-call-refused.md`). The recipe must be taken again.

| Thought through or tried | Why it lost |
|---|---|
| The age alone, without the second pass | nginx writes the header once. An edge that is paused, or tried second, takes it for fresh |
| nginx's wall time | It orders by two machines' clocks |
| `keepalive_timeout 0` for the whole server | With HTTP/2 nginx then refuses all of a connection's streams but the first, and a model-made test found that the player never started. HTTP/2 ignores a location's value, so its connections end after 5 s instead (`one-name.test.js`) |
| One try | Of 2,000 opposite calls back to back on a busy loopback, 53 were 503, as the fence's way to nginx counts as age. With four tries none was |
| A 307 with the fence, or `If-Match` | Today's callers follow no redirect and send no version |
| A 503 to every first attempt | Two late attempts look like a call and its repeat |
| Waiting for the close | The cut can come back |

With TLS a request is sent only after nginx has accepted its connection. Without it, a cut can hold up the handshake's last packet, and `$tcpinfo_rtt` has that delay if both ends use TCP timestamps. Without them it is 0, as a model-made test showed, and such a call is refused.
**Still open** without TLS (`tests/bugs/api/plain-call-at-paused-nginx.py`, from the same test): nginx cannot see how long a connection waited to be accepted. Refusing every plain call would end all moderation in such a fleet.
A second look found no cure either. A call that waited in the queue and one that is made as nginx wakes give the edge the same bytes, and the second must be served. None of nginx's `$tcpinfo_` variables moves while a connection waits.
`so_keepalive` would end a waiting connection only in a cut of seconds, and viewers' connections in a blackout with it. Refusing a call once whenever the last one came another way refuses healthy calls all day with a proxy in each zone, and two late attempts would still pass.
A proxy whose VM is frozen with its clock understates the age. A further proxy in front of nginx hides the caller again.
