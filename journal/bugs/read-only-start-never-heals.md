# A store that was read-only at the start never healed

- **Found by** a model-made test of failures known from other servers.
- **Showed:** once the disk was writable again, the node called its sound store damaged.
- **Cause:** SQLite silently opens such a file for reading only, and that connection was kept.
- **Fix:** a change opens the file again if the connection is read-only, and that error is damage only on a writable one.
- **Test:** `tests/bugs/field/read-only-start-never-heals.py`.
- **Cost:** none.
