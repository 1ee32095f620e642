# A WHIP host's lobbies filled a node's room for callers

- **Found by** a model-made test of the call and the hosts' connectors.
- **Showed:** with 16 lobbies, the node's first caller got 503.
- **Cause:** stand-ins counted as callers, though they have no process.
- **Fix:** they do not count.
- **Test:** stage: `IngestGate.AFeedsLobbiesTakeNoCallersPlace`.
