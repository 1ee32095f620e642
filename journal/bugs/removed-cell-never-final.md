# A battle whose tally cell had been removed never got a final

- **Found by** a model-made test of the operator's tools.
- **Showed:** a tally cell is retired, and the stage is restored to a time when a battle voted there. Or the cell is removed under a battle, and the stage restarts. `end` was `unavailable` for good, and after a take-down the outcome stayed `pending`.
- **Cause:** after a whole cell's restart a final [waits for its lanes](close-before-lanes-are-heard.md), and only a word from their cell ended that.
- **Fix:** the stage's members tell each other which needed cells their files have as removed. If a majority is heard and all of those agree, the unheard lanes there count as lost. One wrong file thus decides nothing.
- **Tests:** `Restored.ABattleWhoseTallyIsRemoved*` and `tests/bugs/storage/removed-cell-never-final.py`, both seen to fail without the fix.
- **Cost:** after a plain restart such a battle is `lost` though the stage has all its votes, as it [cannot know that](close-waits-for-tally.md).
