# One member's dropped final was given for a later battle with its ID

- **Found by** a model-made test of the store's fixes. One of those had caused it.
- **Showed:** a member was down over a drop and a reuse of the ID, and came back with a full disk, so it could not drop. One or two reads in 550 then gave the old battle's final.
- **Cause:** a search took the first hit of any member.
- **Fix:** a hit that is due to be dropped counts like a miss, and is given only if a majority has nothing later.
- **Test:** `Results.AMemberThatStillHasADroppedFinalDoesNotAnswerForALaterBattle`, which fails without the fix.
- **Cost:** reading a result that is due needs a majority of sound stores.
