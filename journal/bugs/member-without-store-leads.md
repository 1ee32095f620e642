# A member that could not open its store was handed its shards

- **Found by** a model-made test of the core.
- **Showed:** its shards served no results, gift lists or new battles, though two members had everything.
- **Cause:** fitness to lead never asked the store.
- **Fix:** a member is unfit while its store is closed, damaged, failing its writes or being filled.
- **Test:** `DamagedStores.OneSoundStoreOfThreeGivesItsResultsButCallsNoBattleUnknown`.
- **Cost:** a member with a new disk leads only once it has copied everything.
