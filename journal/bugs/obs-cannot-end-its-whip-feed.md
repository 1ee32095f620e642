# OBS could not end its WHIP feed

- **Found by** a model-made test with the habits of real senders, from OBS's source.
- **Showed:** its DELETE got 404, and her next start was a spare for 3.6 s.
- **Cause:** OBS takes a relative `Location` for a path from the root.
- **Fix:** it is a whole URL. Her next start then took 0.1 s. OBS itself was not run.
- **Test:** `tests/bugs/hosts/obs-misses-the-end-of-whip.py`.
