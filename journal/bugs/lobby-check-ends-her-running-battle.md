# A device that a host tried in a lobby ended her running battle's feed

- **Found by** a model-made test of the clients.
- **Showed:** her encoder was disconnected, and she was dark in a voting battle that the other device could not open.
- **Cause:** a sender ended when any one of its feeds was displaced.
- **Fix:** it then joins no further battle, and leaves each of the others as soon as that is not voting.
- **Test:** `IngestRole.ADeviceThatSheTriesInALobbyLetsHerFinishTheVoting`.
- **Cost:** a read of that battle each second, until its voting closes.

Ending only the displaced feed lost on paper: an encoder that she had left would stay on air in her other lobbies.
