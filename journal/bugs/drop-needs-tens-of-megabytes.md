# Dropping results filled a nearly full disk

- **Found by** a model-made test of storage.
- **Showed:** with 20 MiB free nothing was dropped, and the store grew by those 20 MiB.
- **Cause:** a step of 2,000 rows needed more than that, was repeated at the same size, and left its log behind.
- **Fix:** a step has 256 rows, and is halved after each failure. The journal is truncated either way, and freed pages are no longer overwritten first.
- **Test:** `tests/bugs/storage/drop-needs-tens-of-megabytes.py`.
- **Cost:** more, smaller transactions. Not measured.
