# A carried folder whose original is not renamed can give a second result (open)

- **Found by** a model that read the documents.
- **Showed:** a cell of one was moved with `--carry-folders`, and the old machine booted with its old file and folder. The webhook got `exact` results of 10:500 and of 10:0.
- **Cause:** a copy of most of a cell's folders is a second, complete cell.
- **Fix:** none. The old machine has the same file and the same folder whether or not anybody has copied them, and that file names no new machine. So it cannot tell this from a plain restart. A command that moves the folder and marks the original in one step would leave fewer steps to miss. That was not built.
- **Test:** `tests/bugs/operator/carried-folder-is-not-renamed.py`, which is expected to fail.
- **Cost:** none.
