# An edge without the battle dropped a viewer's HTTP vote

- **Found by** a model-made test of the core.
- **Showed:** in a stage's outage of 4 s the vote got 503, and the `exact` final lacked it. Over a WebSocket it was kept.
- **Cause:** the host's ID was resolved first, and that failure ended the call.
- **Fix:** the vote is kept with its host's ID, and checked when the stage is back.
- **Test:** `Door.AViewersVoteIsKeptThoughItsEdgeHasNoCopyOfTheBattle`.
- **Cost:** none measured.
