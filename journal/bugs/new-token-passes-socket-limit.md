# NewToken got one token past its limit of sockets

- **Found by** a model-made test of the front door.
- **Showed:** 64 sockets opened with guests' tokens, and all watched by one ticket that they sent as NewToken.
- **Cause:** a socket counted against its first token for good.
- **Fix:** it counts against its present token, and against [its run's owner](new-token-outlasts-a-ban.md). With the present one alone, a socket could join by the ticket and then change back.
- **Tests:** `OpenSockets.ASocketCountsAgainstItsNewTokenAndTheOneByWhichItWatches` and `OpenSockets.ARenewalFreesTheOldTokensSocket` were seen to fail.
- **Cost:** about 70 bytes for each socket, and three look-ups in memory for each Join.
