# A phone whose clock is ahead stayed dark after an outage

- **Found by** a model-made test of the fix for the slow return after a dark minute.
- **Showed:** after 58 s without packets the picture took about 20 s, against 7.8.
- **Cause:** a token that looks expired is first checked over HTTP, and that request waited behind the browser's dead dials.
- **Fix:** once the scout's socket has opened with the token, the next attempt skips the check.
- **Test:** `tests/bugs/pages/fast-phone-clock-stays-dark.mjs`.
- **Cost:** none.

## Again, in 2 of 8 runs

- **Showed:** the picture took 8.3 and 9.0 s.
- **Cause:** when a reset ended the old connection just before the scout got through, a hung check kept the only edge for its 4 s.
- **Fix:** the scout's success abandons the attempts that wait.
- **Test:** `tests/web/scout.test.js`.
- **Left:** the bridges for a dark minute take 3.5 to 4 s.
