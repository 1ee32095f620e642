# A voter whose idle socket was closed stayed unheard

- **Found by** a model-made test of the timed close.
- **Showed:** five voters who paused for 129 s counted as ten, with five unheard.
- **Cause:** answers to pings did not keep a socket open.
- **Fix:** they do.
- **Test:** `OwnWord.ComesFromASocketThatHasNotVotedForMinutes`.
- **Cost:** such a socket stays open until its battle has closed.
