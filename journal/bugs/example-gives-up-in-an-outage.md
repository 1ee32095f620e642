# The example bracket crashed in an outage

- **Found by** a model-made test that stopped the whole fleet for 13 s.
- **Showed:** it exited with its final named and never created.
- **Cause:** a call gave up after 40 attempts, which refused connections use up in 10 s.
- **Fix:** a call goes on until a lasting answer, and logs every 40th failure.
- **Test:** `tests/integration/backend.test.js` ("a call outlasts an outage").
- **Cost:** none.
