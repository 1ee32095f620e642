# One edge's unknown name stopped the commands

- **Found by** a model-made test of the clients and commands.
- **Showed:** `vote`, `watch` and `host` exited without trying the edge that worked.
- **Cause:** every name was resolved up front, once, and the first failure was thrown.
- **Fix:** a name that is not found only fails its attempts, and each failed attempt looks it up again in the background.
- **Test:** `Commands.ANameThatIsNotFoundStopsNothingWhileAnotherEdgeWorks`.
- **Cost:** the first look-up still blocks, so a silent name server delays the start.
