# Gifts got `retry` for as long as their batch also named a lobby

- **Found by** a model-made test of the core.
- **Showed:** after a tally cell had lost its disks, a gift was `expired` alone, but `retry` in a batch with a gift for a lobby or an unknown battle.
- **Cause:** [the earlier fix](lost-battle-gifts-retry.md) had one flag for the whole batch, which said whether its ballots were current.
- **Fix:** each gift has that flag for its own battle.
- **Test:** `tests/bugs/votes/mixed-batch-gifts-retry.py` was seen to fail.
- **Cost:** one look-up in memory for each battle of such a batch.
