# A ban was refused because of its battle's `next`

- **Found by** model-made tests of the fixes for bans: the first case on real processes, the second by reading.
- **Showed:** a ban got 503 for ever if `next` was an ID of a removed cell, and 409 if the next battle had 1,000 bans of its own.
- **Cause:** a ban goes to the next battle first. The edge awaited a removed cell like one that its file has yet to list, and the limit on own bans was also checked for inherited ones.
- **Fix:** a chain ends at a removed cell, and an inherited ban is not checked against that limit.
- **Tests:** `Bans.OneWaitsForNoNextBattleOfARemovedCell` and `Bans.TheNextBattlesOwnThousandBlockNoneBeforeIt`.
- **Cost:** none.

## A refused ban held in the next battle

A later model-made test banned 1,100 viewers, 40 at a time. Of the 100 that got `conflict`, 11 to 20 were kept out of the next battle: they had been passed on, and others filled the list before they came back.
A ban that has been passed on is now taken, so a rush can go a little over 1,000. The test is `Bans.NoneThatIsRefusedInARushHoldsInTheNextBattle`.
