# A dropped final was given for a later battle with its ID

- **Found by** a model-made test of the core, on real processes.
- **Showed:** a member [spared dropped results](dropped-result-comes-back.md) by mistake, and then its disk was full. Their IDs were used again. About one read in a hundred gave the old final, and resends of counted gifts were answered `closed`.
- **Cause:** a search took any hit that was not due by that member's own time, even from a store that lacked the shard's later results.
- **Fix:** one store's word is enough only if it has all the results that the shard has retired. That needs no clock.
- **Test:** `DamagedAfterReuse.AStoreThatIsBehindDoesNotAnswerAloneWhateverTheClocksSay`, which fails without the fix.
- **Cost:** a result is `unavailable` while the only store in reach that has it is behind.
