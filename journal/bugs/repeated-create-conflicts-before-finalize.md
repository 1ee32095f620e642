# A repeated create of a battle from before 0.4.0 was refused until `finalize`

- **Found by** the test of earlier releases' data, once there was a codec version 6.
- **Showed:** the repeat got `conflict`.
- **Cause:** only the program's newest codec version was taken for a default, but an edge fills in the fleet's.
- **Fix:** every format's default counts.
- **Test:** `tests/fixtures/open.test.js`.
- **Cost:** none.
