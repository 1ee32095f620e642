# A next that was named just after `end` did not keep the result on air

- **Found by** a model-made review, by reading.
- **Showed:** in the simulator, the battle ended with its first cut of the result, though the manual gives it `result_s` if a next is named.
- **Cause:** `end` without a next set a flag that no naming cleared.
- **Fix:** from format 12 a naming clears it.
- **Tests:** `Chain.ANextThatIsNamedJustAfterTheEndCallLeavesTheResultItsTime` failed without the fix.
