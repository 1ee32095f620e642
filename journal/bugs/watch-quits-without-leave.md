# `duelcast watch` quit without Leave

- **Found by** a model-made test of the clients.
- **Showed:** its viewers were unheard, and behind a proxy six of them made a calm battle `forced`.
- **Cause:** nothing ended the run on `q` or Ctrl-C.
- **Fix:** it says Leave, and reads on for a moment so that no reset overtakes that.
- **Test:** "`watch` says Leave..." in `tests/integration/proxy.test.js`.
- **Cost:** it quits 0.3 s later.
