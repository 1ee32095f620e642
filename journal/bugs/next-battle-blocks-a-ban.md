# A ban was refused because of its battle's `next`

- **Found by** model-made tests of the fixes for bans: the first case on real processes, the second by reading.
- **Showed:** a ban got 503 for ever if `next` was an ID of a removed cell, and 409 if the next battle had 1,000 bans of its own.
- **Cause:** a ban goes to the next battle first. The edge awaited a removed cell like one that its file has yet to list, and the limit on own bans was also checked for inherited ones.
- **Fix:** a chain ends at a removed cell, and an inherited ban is not checked against that limit.
- **Tests:** `Bans.OneWaitsForNoNextBattleOfARemovedCell` and `Bans.TheNextBattlesOwnThousandBlockNoneBeforeIt`.
- **Cost:** none.
