# After a change of addresses, a machine's own backup is refused (open)

- **Found by** a model-made test of [the fix for unchecked carries](unchecked-carry.md), which caused it.
- **Shows:** all of a cell's machines get new addresses, and one is restored from its earlier backup. Its members refuse to start. Nothing is lost.
- **Cause:** the restored folder is a copy, and its old logs say that most members have moved. A member judges that before it hears the others.
- **Not tried:** letting such a folder follow a leader, and only barring it from elections. The fix was kept, since a second result is worse.
- **Test:** `tests/bugs/operator/own-backup-after-new-addresses.py` is expected to fail.
