# A drained edge's mover was not awaited at shut doors

- **Found by** following up a lead of a model-made test of [the wait for movers](movers-are-awaited-too-briefly.md).
- **Showed:** in the simulator, an edge left in good order 20 s before zero. Its voter was still at a shut door, and its timely vote missed an `exact` result.
- **Cause:** the wait needed a loss, or marks that name the movers. An edge that has stopped before the first call gives neither.
- **Fix:** the roster's word is enough: a life has ended in the last minute, and a voter of it has been heard nowhere since.
- **Test:** sim: `AMoverAtAShutDoor.*`.
