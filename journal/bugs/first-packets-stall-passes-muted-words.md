# A stall over a caller's first packet passed muted words on

- **Found by** a model-made test of the clients.
- **Showed:** 2 s of them.
- **Cause:** the first packet counted as prompt.
- **Fix:** a track's packets are dated by the dial until they have kept the pace of their timestamps for half a second. A first rule of 150 ms let a slow or bursty backlog through, as a model-made test of the fix showed.
- **Test:** stage: `CallBarsOfANewConnection.*`.
