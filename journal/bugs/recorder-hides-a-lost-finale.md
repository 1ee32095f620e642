# `duelcast record` left out a finale without a word

- **Found by** a model-made test of the recorder.
- **How it showed:** after an outage of 150 s the file had 5 s of 16, and no gap was named.
- **Cause:** the refusal `ended` was taken for the last segment.
- **Fix:** it compares what it wrote with the ended battle's `newest_index`.
- **Test:** "a recorder names all that it lacks..." in `tests/integration/records.test.js`.
- **Cost:** gaps are now printed as ranges, once they have ended.
