# `duelcast record` could leave a whole battle out without a word

- **Found by** a model-made reading of the fixes for 0.10.0.
- **Showed:** the command said nothing of a next battle that it took for over before its turn.
- **Cause:** it compares two stages' clocks for that. If the second is behind, a battle that ran during an outage looks older than the one before it.
- **Fix:** it names every battle that it passes over.
- **Test:** "a recorder passes over a next battle..." in `tests/integration/records.test.js`, which now expects that line.
- **Cost:** none.
- **Still open:** up to 15 s of such a battle's pictures could still have been had. Nothing about an ended battle tells how far its stage's clock was off, so the recorder cannot know. `tests/bugs/operator/recorder-passes-over-a-slow-stage.py` shows it.
