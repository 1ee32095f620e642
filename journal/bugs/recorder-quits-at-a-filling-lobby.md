# `duelcast record` quit at a lobby that lacked a host

- **Found by** a model-made test of the recorder.
- **How it showed:** it exited 1 with "the battle does not offer seat1.portrait0".
- **Cause:** a layout is offered only once its seat has had a host.
- **Fix:** in a next battle it waits for that host, or for the end.
- **Test:** "a recorder waits for the host of its layout..." in `tests/integration/records.test.js`.
- **Cost:** none.
