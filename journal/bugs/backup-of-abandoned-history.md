# One member's backup from an abandoned history spoils its cell

**Still open.** It was found too late for an attempt.

- **Found by** a model-made test of the fixes for logs that go back.
- **Showed:** all machines go back to one backup. Later one stage member is restored from a backup that was taken after that one, but before the restore. Running battles end `lost`, and while it leads, gift lists that it lacks are `unavailable`.
- **Cause:** a mark is a bare number, so two histories of one epoch look alike. The leader believes one member's higher mark, and the member's store passes for whole. Ending battles `lost` came with `SkipResults`.
- **Untried:** give each mark a running hash of its results' serials, and set aside a store whose hash differs from a majority's.
- **Test:** `tests/bugs/storage/backup-of-abandoned-history.py` is expected to fail.
