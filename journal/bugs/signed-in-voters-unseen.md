# Spectators who got a viewer's token were no voters to the close

- **Found by** a model-made test of the core.
- **Showed:** 20 spectators signed in, were cut off across zero, and tapped for the first time. All 20 timely votes were `closed`, under `exact`.
- **Cause:** a new token only moved the seats that its socket had, and a spectator has none. So the edge did not ping it until its first vote.
- **Fix:** a new token also takes a seat in the battle that is being watched.
- **Test:** `tests/bugs/record/signed-in-voters-unseen.mjs`.
- **Cost:** none beyond that of any voter.
