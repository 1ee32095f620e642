# After a restart, a member wrote nothing until up to 32 MiB were free

- **Found by** a model-made test of the operator's tools.
- **Showed:** a cell's disks filled, its members restarted, and 12 MiB were freed on each. Gifts stayed `unavailable`.
- **Cause:** what a process reads of the last write-ahead file may be only in the page cache, after a sync that failed. So it first wrote a copy of the whole file.
- **Fix:** a mark follows each sync, so only the part from the last mark on is in doubt. That part is written again in place, and synced.
- **Test:** `tests/bugs/operator/restart-needs-a-whole-log-file.py`.
- **Cost:** none.

Writing the whole file again in place would also need no room, but a loss of power could then tear sectors that were long saved.
