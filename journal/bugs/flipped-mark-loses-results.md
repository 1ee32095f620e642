# One flipped mark lost later results on every member

- **Found by** a model-made test of storage.
- **Showed:** a mark of 3 became 67 and spread to the others. The next five results were retired with no copy anywhere.
- **Cause:** marks had no checksum, an empty page passed a mark on, and damaged members counted towards retiring.
- **Fix:** each mark has a checksum and a floor, and needs its row unless it equals the floor. Only sound stores count towards retiring.
- **Test:** `DamagedStores.AMarkThatIsTooHighLosesNoLaterResult`, `FiveResults.AChangedMarkIsDamage`.
- **Cost:** the store has format 5. An older file is changed when it is opened, which reads one index and needs a little free disk.
- **A mark that had flipped before the upgrade** was still believed, and ended running battles as `lost`. A mark without its row now shows that the log went back only if a majority has reached it. Otherwise its store is copied anew.
  `DamagedStores.AMarkThatFlippedBeforeTheUpgradeEndsNoBattle` shows it.
- **Left:** one that flipped to a sequence which the log has settled, on a member that was behind. A sound old file whose newest result was dropped looks the same.
  `DamagedStores.AMarkThatFlippedToASettledSequenceBeforeTheUpgradeSkipsNoResult` is expected to fail. It writes the mark as the upgrade would leave it.
  Dropping the file's newer columns did not show the bug: that gives era 0, which has no results in a cell founded with format 6, so the store was set aside as abandoned.
