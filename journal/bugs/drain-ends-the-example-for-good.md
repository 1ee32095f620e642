# Draining a stage cell stopped the example back end for good

- **Found by** a model-made test of the fix for [draining-stage-takes-a-battle](draining-stage-takes-a-battle.md), on real processes.
- **Showed:** the cell of the ID that `main.ts` had named as `next` was drained. The example repeated the refused creation for ever.
- **Cause:** the examples did not handle the new `conflict`. They also created the next battle after the end, when `next` cannot change.
- **Fix:** `main.ts` and `bracket.ts` mint a new ID. `main.ts` opens the next lobby as soon as it has the result, and names the new ID while that shows.
- **Tests:** `tests/bugs/api/drain-ends-the-example-for-good.py`.
- **What it left:** if the refusal came after the end, as in `bracket.ts` or after a late webhook, neither the audience nor the bans reached the new ID. That is [drain-strands-a-named-next](drain-strands-a-named-next.md).
- **Cost:** two more calls for each round of the example.
