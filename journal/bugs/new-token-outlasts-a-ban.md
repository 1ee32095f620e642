# After NewToken, a banned viewer watched on

- **Found by** a model-made test of the front door.
- **Showed:** a viewer sent a token for another room as NewToken, and a ban then did not end the run.
- **Cause:** bans were tested against the socket's present token, which need not open the run's battle.
- **The same mistake:** a host who sent NewToken right behind her Join outlasted her removal. Her run took its owner from the token of the moment at which the stage answered.
- **Fix:** a run belongs to the token that joined, and then to each later one that opens its battle. A ban or a removal of its owner ends it.
- **Not taken:** remembering only who opened it. A guest who signs in would then escape, and one user's ban would close the socket of the next.
- **Tests:** `Bans.OneEndsARunWhoseSocketHasSinceShownATokenForAnotherRoom` and `Door.ARemovalEndsTheRunOfAHostWhoSentNewTokenRightBehindHerJoin` were seen to fail.
- **Cost:** 16 bytes for each run.
