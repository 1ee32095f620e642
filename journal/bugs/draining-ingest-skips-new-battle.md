# A draining node held a host, and did not feed her new battle

- **Found by** a model-made test of the hosts' connectors.
- **Showed:** she was dark in a voting battle while the last one showed its result.
- **Cause:** a draining node offered its senders no battle.
- **Fix:** it feeds them all. She stays for those that she had when the drain began, and for any that was voting when she joined it.
- **Test:** `IngestRole.ADrainingNodeFeedsANewBattleAndIsNotHeldByANewLobby`.
- **Cost:** a drain can last a battle longer.
