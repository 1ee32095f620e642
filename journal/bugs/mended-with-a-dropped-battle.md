# A damaged row was mended with a dropped battle's

- **Found by** a model-made reading of [an earlier fix](reused-id-lists-old-gifts.md), and then shown in the simulator with real files.
- **Showed:** a result is dropped and its ID used again, while one member can change nothing in its store. Another member's page of gifts is then damaged. It took the old battle's page, for good, and so listed gifts that were not in the final. A damaged result was replaced by the old one in the same way.
- **Cause:** a row was asked for by the battle's ID alone.
- **Fix:** the question for a page names its ledger's serial and close, and a member with another ledger does not answer. A result is taken only if it has the damaged row's sequence, or is above the store's floor, where nothing was dropped.
- **Tests:** `DamagedAfterReuse.*`, which fail without the fix.
- **Cost:** two link messages changed.
