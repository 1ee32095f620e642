# The example back end took a post for `feeds_url` for the result

- **Found by** a model-made reading of the examples, and then a model-made test on real processes.
- **Showed:** the round was settled at 100:0 while it was voting, and the final of 100:500 was dropped.
- **Cause:** `main.ts` took any signed post for a result. `bracket.ts` likewise read `winners` of an ended battle, whose final can still be pending after a take-down.
- **Fix:** both wait for an `outcome`.
- **Test:** `tests/bugs/api/example-takes-a-feeds-post-for-the-result.py`. The change in `bracket.ts` has none of its own.
- **Cost:** none.
