# A gift that was answered `unknown_host` was in the final

- **Found by** a model-made test of the API.
- **Showed:** a gift for a guest timed out at a paused edge, and its retry was answered `unknown_host`. She was seated, the edge woke, and the refunded gift counted.
- **Cause:** "no such host" is true only for the moment, and the edge cast the first attempt although its caller had gone.
- **Fix:** once the edge knows the guest, it probes the caller, as for a command. Any attempt after that finds her. A battle's first hosts are never unknown, and the bulk socket names hosts by a number that only their seating gives.
- **Test:** `Door.AGiftThatWasGivenUpDoesNotCountOnceItsGuestIsSeated`.
- **Cost:** a round trip to the caller for a guest's gift over HTTP.

**Still open** (`tests/bugs/api/early-gift-behind-nginx.py`): nginx answers the probe itself, so this still needs the caller's close to reach it. A gift that is sent before its guest's seating, and held up by a cut before nginx, can count after a retry was refused.
Dating the gift back as for a command would take every guest's gift through nginx twice and the stage's log, and refuse it in each change of leader. The same goes for a gift that is sent before its battle's creation, and whose retry gets `unknown_battle`.
