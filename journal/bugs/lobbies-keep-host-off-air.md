# Waiting lobbies kept a host off the air

- **Found by** a model-made test of matches.
- **Showed:** in a best of five she fed three lobbies, and not the running round.
- **Cause:** a sender fed the first three battles that asked, since each cost an encoder.
- **Fix:** her battles with the same media share one encoder, and the limit is gone.
- **Test:** `IngestRole.AHostIsOnAirWhateverLobbiesWaitForHer`.
- **Cost:** chunks are timed for the most demanding battle. So while lobbies wait, her picture in the running one can be up to a segment later.

Letting a started battle take a lobby's place lost on paper: the lobby in which the audience waits could still be the fourth.
