# An edit that added `[vm]` was reported as taken up, and did nothing

- **Found by** a model-made test of the operator's tools.
- **Showed:** `status` exited 0, but no member noticed a new generation. A file that could not be read passed too, and kept every member from starting after the next crash.
- **Cause:** the key was read only when the data folder was opened.
- **Fix:** a member opens and reads the file when it takes up an edit, and refuses the edit if it cannot. The generation keeps its value across the change. Otherwise all members would take the edit for a revert, and give up their votes together.
- **Test:** server: `Operator.AnEditTurnsOnTheGuardAgainstRevertedMachines`.
- **Cost:** none.
