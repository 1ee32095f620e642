# `status` showed no `UNSAFE` for a machine with most of a cell

- **Found by** a model-made test of the operator's tools.
- **Showed:** a file that was edited by hand had two of three members on one machine. Its backup stopped the cell's votes.
- **Cause:** `UNSAFE` was judged for one member at a time.
- **Fix:** members of one machine are judged together.
- **Test:** server: `CellView.MembersOfOneMachineStopTogether`.
- **Cost:** none.
