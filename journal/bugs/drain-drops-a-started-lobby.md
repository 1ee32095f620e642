# A draining ingest node dropped a host in a battle's voting

- **Found by** a model-made reading of the code, and shown by a model-made test of the hosts' connectors.
- **Showed:** a rematch that was created as a lobby during the drain lost her when the first battle ended, though it had started.
- **Cause:** the node went by the phase in which it had joined the battle.
- **Fix:** before it lets her go, it reads her battles again, and stays for any that votes.
- **Test:** `IngestRole.ADrainingNodeIsHeldByANewLobbyOnceItVotes`.
- **Cost:** a host who is only in new lobbies leaves a second later. A lobby that starts in that second still loses her until she has dialled again, like one that starts just after it.
