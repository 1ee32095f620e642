# The manual's way to add a cell was refused on three machines

- **Found by** a model-made test of the operator's tools.
- **Showed:** `--tally-cells 2` exited 2 with "too few machines".
- **Cause:** new cells have five members, and neither the manual's row nor the message named `--cell-size`.
- **Fix:** both name it. The default stays, since a fleet that has outgrown cells of one should not get more of them unasked.
- **Test:** a refusal in `tests/server/fleet_command_test.cpp`.
- **Cost:** none.
