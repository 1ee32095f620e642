# Hosts at two nodes that had lost each other stayed deaf

- **Found by** a model-made test of the clients.
- **Showed:** no packet after 20 s, and neither was told to move.
- **Cause:** a silent peer was only forgotten.
- **Fix:** if a forgotten node's host has not come back by another, the callers of one of the two nodes move.
- **Test:** stage: `HostsCall.HostsWhoseNodesLoseOnlyEachOtherGetTogetherAgain`.

A host who joins during the split can still be left alone, since her node never knew the other.
