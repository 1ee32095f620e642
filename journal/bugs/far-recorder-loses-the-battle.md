# `duelcast record` lost most of a battle on a long path

- **Found by** a model-made test of the recorder.
- **How it showed:** at a round trip of 300 ms the file had 67 s of 150.
- **Cause:** it fetched one segment at a time, and fell out of the window.
- **Fix:** it keeps as many fetches open as it is behind, and 16 at most. The same run then gave 149 s.
- **Test:** "a recorder whose every fetch takes longer..." in `tests/integration/records.test.js`.
- **Cost:** up to 16 connections.
