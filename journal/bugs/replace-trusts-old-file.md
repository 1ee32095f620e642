# `--replace` counted a replaced machine if it was given an outdated fleet file

- **Found by** a model that read the code.
- **Showed:** a replaced machine booted again. With the fleet file from before, `--replace` of a second machine exited 0, although only one member with the cell's data would have stayed.
- **Cause:** that file hid the successor, which led some logs. In a cell without a leader, every member that has once served counts.
- **Fix:** the command then refuses if a member of the cell runs on another fleet file. With a leader in sight only voters count, so edits that have yet to be copied still pass.
- **Test:** `tests/bugs/operator/replace-trusts-old-file.py`, which failed before.
- **Cost:** while a cell waits, copy one edit before the next `--replace`. Members of 0.9.0 cannot be compared.
