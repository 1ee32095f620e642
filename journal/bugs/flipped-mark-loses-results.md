# One flipped mark lost later results on every member

- **Found by** a model-made test of storage.
- **Showed:** a mark of 3 became 67 and spread to the others. The next five results were retired with no copy anywhere.
- **Cause:** marks had no checksum, an empty page passed a mark on, and damaged members counted towards retiring.
- **Fix:** each mark has a checksum and a floor, and needs its row unless it equals the floor. Only sound stores count towards retiring.
- **Test:** `DamagedStores.AMarkThatIsTooHighLosesNoLaterResult`, `FiveResults.AChangedMarkIsDamage`.
- **Cost:** the store has format 5. An older file is changed when it is opened, which reads one index and needs a little free disk.
- **A mark that had flipped before the upgrade** was still believed, and ended running battles as `lost`. A mark without its row now shows that the log went back only if a majority has reached it. Otherwise its store is copied anew.
  `DamagedStores.AMarkThatFlippedBeforeTheUpgradeEndsNoBattle` shows it. At first that test dropped the file's newer columns. That gives era 0, which has no results in a cell founded with format 6, so the store was set aside
  for another reason. It now writes the mark as the upgrade would leave it, and fails without the rule.
- **One that flipped to a sequence which the log had settled,** on a member that was behind, left a gap that was never copied. A sound file whose results were dropped looks the same, but only by itself.
  Marks now tell their floor, and a store asks each member with a lower floor for what it keeps down there. It adds what it lacks and is not due to be dropped, before it is ready.
  `DamagedStores.AMarkThatFlippedToASettledSequenceBeforeTheUpgradeSkipsNoResult` and `DamagedStores.AGapIsFilledWithItsGiftsBeforeItsMemberIsReady` fail without that. It costs a few small pages at a start.
- **Rejected:** setting such a store aside. Members drop a result at slightly different times, so all three could accuse each other.
