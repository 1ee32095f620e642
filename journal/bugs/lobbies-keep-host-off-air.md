# Waiting lobbies kept a host off the air

- **Found by** a model-made test of matches.
- **Showed:** in a best of five she fed three lobbies, and not the running round.
- **Cause:** a sender fed the first three battles that asked, since each cost an encoder.
- **Fix:** the limit is gone. A lobby beyond the third encoder shares one, and gets only chunks whose pictures were sent after it opened.
- **Test:** `IngestRole.AHostIsOnAirWhateverLobbiesWaitForHer`.
- **Cost:** shared chunks are timed for the most demanding battle, so her picture in the others can be up to a segment later.

At first all battles with the same media shared one encoder, with no such cut-off. A model-made test then had a waiting lobby put 2.9 s of her break into a new battle (`tests/bugs/hosts/waiting-lobby-airs-the-break.py`).

Letting a started battle take a lobby's place lost on paper: the lobby in which the audience waits could still be the fourth.
