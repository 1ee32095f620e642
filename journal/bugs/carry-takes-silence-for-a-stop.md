# `--carry-folders` called folders ready to copy while members still ran

- **Found by** a model that read the fix for [carried folders](unchecked-carry.md).
- **Showed:** the command exited 0 though a member hung after taking its note. A member of another cell on the same machine was not told at all, so the runbook copied a folder that was being written.
- **Cause:** any failed call counted as a stop, and only cells whose majority moved were told.
- **Fix:** only a refused connection counts as a stop. Every member that moves is told, and the command names each that it has not seen to stop.
- **Tests:** `tests/bugs/operator/carry-meets-a-hung-member.py` and `carry-meets-a-full-disk.py`. Both failed before.
- **Cost:** the machine's other cells lack a member from the edit on, and not from the copy of the file.
