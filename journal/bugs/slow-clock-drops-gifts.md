# A slow clock dropped gifts that had just been stored

- **Found by** a model-made test of storage.
- **Showed:** with one member's clock 60 days behind, a list of 2 million gifts never appeared.
- **Cause:** a ledger was stamped by the member's own clock, and any old ledger without a result was pruned.
- **Fix:** ledgers are stamped by the cell's latest clock, and nothing of a battle in memory is pruned. A pending ledger with a damaged page is copied again. A ledger also records its battle's serial, so one that is due cannot pass for the list of a later battle with that ID.
- **Test:** `RecentLedgers.OutliveAMembersSlowClock`, `FiveResults.ADroppedLedgerIsNotThatOfTheNextBattleWithItsId`.
- **Cost:** one more column.
- **Wrong guess:** taking every due ledger for an earlier battle's. After a long stop, all members would have thrown away the only copies.
