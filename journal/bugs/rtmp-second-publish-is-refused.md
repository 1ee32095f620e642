# An RTMP connection could not publish again

- **Found by** a model-made test of other projects' field reports.
- **Showed:** "a connection carries one stream", after she had deleted the first.
- **Cause:** the commands that end a stream were ignored.
- **Fix:** they end the sender. The connection then has 30 s to publish, and counts among the callers that have shown no key.
- **Test:** `RtmpSession.AStreamThatHasEndedMakesWayForAnother`, and `tests/bugs/hosts/late-or-paused-camera-goes-dark.py`.
- **Cost:** none.
