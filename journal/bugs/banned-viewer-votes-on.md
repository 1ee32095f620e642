# A banned viewer's votes at a cut-off edge counted

- **Found by** a model-made test of the core.
- **Showed:** 40 votes that were cast after a ban were answered `forbidden`, and decided the battle.
- **Cause:** the edge checked them against its old copy, and then kept them without their voter.
- **Fix:** while an edge hears no machine, or its line has stalled, such votes wait with their grant. They are cast once the stage has confirmed the battle's bans.
- **Test:** `AKeptVote.DoesNotCountIfItsVoterWasBannedMeanwhile`.
- **Cost:** those votes get `retry` at once, and count up to a second later after the fault. A vote that is on its way before the edge notices the fault cannot be called back.
