# A full btrfs disk killed a stage node

- **Found by** a model-made test of failures known from other servers.
- **Showed:** SIGBUS inside SQLite, at the first full disk.
- **Cause:** in WAL mode SQLite maps an index into memory, and a copy-on-write file system can refuse a write to it only by that signal.
- **Fix:** the store uses a rollback journal, which maps nothing. An older file is converted under an exclusive lock, which keeps that index on the heap.
- **Test:** `FiveResults.NoFileIsMappedIntoMemory`.
- **Cost:** a transaction takes four syncs and not one, so ledgers are now written in batches.
- **Rejected:** WAL mode with a lasting exclusive lock. Nobody could then read the file beside its node.
