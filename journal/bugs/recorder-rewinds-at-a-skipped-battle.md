# `duelcast record` went back in time

- **Found by** a model-made test of the recorder.
- **How it showed:** with a next battle that had ended early, 18 s gave a file of 28.5 s.
- **Cause:** that battle's last segment set the recorder's time back.
- **Fix:** a battle that was over before its turn is passed over.
- **Test:** "a recorder passes over a next battle..." in `tests/integration/records.test.js`.
- **Cost:** none.
