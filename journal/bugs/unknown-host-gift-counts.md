# A gift that was answered `unknown_host` was in the final

*Since 0.9.0, [conditional calls](../conditional-calls.md) have replaced this fix and most of its tests.*

- **Found by** a model-made test of the API.
- **Showed:** a gift for a guest timed out at a paused edge, and its retry was answered `unknown_host`. She was seated, the edge woke, and the refunded gift counted.
- **Cause:** "no such host" is true only for the moment, and the edge cast the first attempt although its caller had gone.
- **Fix:** once the edge knows the guest, it probes the caller, as for a command. Any attempt after that finds her. A battle's first hosts are never unknown, and the bulk socket names hosts by a number that only their seating gives.
- **Test:** `Door.AGiftThatWasGivenUpDoesNotCountOnceItsGuestIsSeated`.
- **Cost:** a round trip to the caller for a guest's gift over HTTP.

## Behind nginx

nginx answers the probe itself, so a gift that a cut held up before nginx still counted.

- **Fix:** the edge hands nginx the time for which the guest has been in the roster, and gets it back with the age of the caller's connection. A younger connection was opened after the seating.
  A duration means the same at every edge. The edge counts from when it learnt of her, and asks the leader only if that is too short, as for its first gift of a battle. A battle with a final needs no check.
- **Test:** `tests/bugs/api/early-gift-behind-nginx.py`, `waiting-call-behind-nginx.py`, `Door.BehindAProxyAGuestsGift*` and `Fenced.AGuestsTenure*`.
- **Cost:** a guest's gift passes nginx twice. One on a connection that is older than her seating is 503, and is repeated. Links changed.
- **Dropped:** a fence from the leader for each gift, which would keep timely gifts from the tally while the stage is away. And the seating's fence as its time: a seating can be held up after its fence, while a retry is refused.

Not covered: a gift that is sent before its battle's creation, is held up, and whose retry gets `unknown_battle`. The same check would be needed for every gift. That answer speaks only of its own attempt, and the manual refunds nothing on it.
