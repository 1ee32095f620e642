# Dropping results from a store of 0.3.0 filled the disk

- **Found by** a model-made test of the operator's tools.
- **Showed:** lowering `keep_results_days` on a nearly full disk took all the free space, and in one run of two the log then failed.
- **Cause:** such a file gives space back only by being written anew, and that began whatever room there was.
- **Fix:** it is written anew only with room for three times its live pages. Until then its freed pages are used again, and the file does not shrink. That test's script demands that it shrink, so it still fails, with the free space unchanged and the node ready.
- **Test:** `FullDisks.AnOldStoreIsNotWrittenAnewWithoutRoom`. Without the fix it fails with "database or disk is full".
- **Cost:** none measured.
