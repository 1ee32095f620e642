# One member's miss reopened an ended battle

- **Found by** a model-made check of flipped bits.
- **Showed:** after one bit flipped in the leader's index of IDs, an ended battle was unknown, and a repeated create started it again.
- **Cause:** the leader's own miss was taken as proof, also while its file was known to be damaged.
- **Fix:** `Searches` asks all members at once. A hit wins, and a miss takes a majority of sound stores that have reached `retired`. A member that missed what another found checks its own file. A stored final gives way to another battle with its ID only once it is due to be dropped.
- **Test:** `DamagedStores.ALeaderThatHasLostAResultUnawaresDoesNotStartItAgain`, `DamagedStores.OneSoundStoreOfThreeGivesItsResultsButCallsNoBattleUnknown`, `FiveResults.AFinalGivesWayToAnotherWithItsIdOnlyOnceItIsDropped`.
- **Cost:** a create, and a read of a retired battle, take a lookup on every member, and a create one more round trip in the cell. With a majority of stores unsound or still copying, no battle is created. Two new messages. The time was not measured.
- **Rejected:** asking one second member, which fails with two bad disks of five.
