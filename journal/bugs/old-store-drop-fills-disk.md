# Dropping results from a store of 0.3.0 filled the disk

- **Found by** a model-made test of the core.
- **Showed:** free space went from 48 MB to none and stayed so, and the log could not be written.
- **Cause:** such a file shrinks only by `VACUUM`, which was tried whatever the room, and left its log behind when it failed.
- **Fix:** it is tried only with room for three times what is left. The journal is truncated after a failure.
- **Test:** `FullDisks.AnOldStoreIsNotWrittenAnewWithoutRoom`.
- **Cost:** with less room the file keeps its size, and only uses its free pages again.
