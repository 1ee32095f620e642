# One flipped mark lost later results on every member

- **Found by** a model-made test of storage.
- **Showed:** a mark of 3 became 67 and spread to the others. The next five results were retired with no copy anywhere.
- **Cause:** marks had no checksum, an empty page passed a mark on, and damaged members counted towards retiring.
- **Fix:** each mark has a checksum and a floor, and needs its row unless it equals the floor. Only sound stores count towards retiring.
- **Test:** `DamagedStores.AMarkThatIsTooHighLosesNoLaterResult`, `FiveResults.AChangedMarkIsDamage`.
- **Cost:** the store has format 5. An older file is changed when it is opened, which reads one index and needs a little free disk.
- **Left:** a mark that had flipped before the upgrade is believed. A sound old file whose newest result was dropped looks the same.
