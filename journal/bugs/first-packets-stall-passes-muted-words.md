# A stall over a caller's first packet passed muted words on

- **Found by** a model-made test of the clients.
- **Showed:** 2 s of them.
- **Cause:** the first packet counted as prompt.
- **Fix:** a track's packets are dated by the dial until they have kept step for 150 ms.
- **Test:** stage: `CallBarsOfANewConnection.*`.
