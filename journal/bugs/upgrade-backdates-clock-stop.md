# After the upgrade from 0.8.0, a clock's stop was dated at the battle's creation

- **Found by** a model-made test of upgrades, on real processes.
- **Showed:** a battle that voted across the upgrade had `clock_stopped` at its `created_ms`.
- **Cause:** the stop is dated by the cut before it, whose time format 8 did not keep.
- **Fix:** the answer dates such an event at that cut's slot. The entry that writes it is of format 9, which must not change, and this way also mends the results that 0.9.0 has stored.
- **Tests:** `Events.AStopThatFormat9CouldNotDateIsAtItsCut`. Each was later seen to fail with the fix taken out.
- **Cost:** the date is too early by any earlier gap in that battle's cuts.
