# `duelcast watch` exited when a full edge ended its run

- **Found by** a model-made test of the system's limits, in 3 runs of 3.
- **Cause:** it had no case for `overloaded`, nor for `out_of_window`.
- **Fix:** it says so, and joins the battle again in the layout in force.
- **Test:** `tests/bugs/clients/watch-quits-when-turned-out.mjs`.
