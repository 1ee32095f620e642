# A mover in line was told `out_of_window` at the end, and not the next battle

- **Found by** a model-made test of [the fix for the line](line-misses-the-end.md), which had caused it before any release. The checker's `doors` saw it in 11 runs of 1,189.
- **Cause:** a Join for which there was no room was refused as `ended` once the battle had ended. For a run with indexes left, that became `out_of_window`.
- **Fix:** a run with 15 s or less left needs no room. One that is further behind gets Joined and RunEnded, which names the next battle.
- **Test:** `MoversInLine.LearnOfTheNextBattle`.
