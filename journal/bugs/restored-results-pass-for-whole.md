# A restored member called ended battles unknown

- **Found by** a model-made test of the operator's tools.
- **Showed:** a backup was copied over a crashed member's folder. A final of [500, 0] then became [0, 0] through a repeated create.
- **Cause:** SQLite played the crashed node's write-ahead log into the older file, which gave new marks over old rows. Nothing compared the two, and one member's miss was proof.
- **Fix:** a miss takes a majority, as in [flipped-index-reopens-battle](flipped-index-reopens-battle.md). A mark counts only if its row is found. The store has no write-ahead log any more, so its file is whole between transactions.
- **Test:** `FiveResults.AMarkWithoutItsRowIsDamage`, `DamagedStores.ALeaderThatHasLostAResultUnawaresDoesNotStartItAgain`.
- **Cost:** as there.
