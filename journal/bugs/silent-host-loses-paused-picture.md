# A still screen without sound lost its picture

- **Found by** a model-made test of other projects' field reports.
- **Showed:** her tile went dark after some seconds, and her connection was closed after 30.
- **Cause:** nothing told a pause from a dead uplink.
- **Fix:** the node pings a silent RTMP sender, and holds her picture while she answers.
- **Test:** `tests/bugs/hosts/late-or-paused-camera-goes-dark.py`.
- **Cost:** none.

SRT is unchanged. A relay keeps its connection alive after she has stopped her encoder, so her last picture would stay on air against her will.
