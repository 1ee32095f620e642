# A loss of power just after a restore lost counted gifts

- **Found by** a model-made test of the operator's tools, on real processes and ext4. 0.9.0 has it too.
- **Showed:** the folders were unpacked or carried as the manual says, ten new gifts counted, and the power failed 3 s later. The earlier write-ahead files and the result store came back empty on all members. After `--accept-loss`, the battle was unknown.
- **Cause:** a starting member synced only its last write-ahead file, and confirmed entries on top of files that were only in the page cache.
- **Fix:** it syncs every file and folder that it finds, and the folder's parent, before it opens the store. If that fails, each later sync tries it first, so nothing is confirmed.
- **Rejected:** `syncfs`, which would also wait for other programs' files.
- **Test:** `tests/bugs/storage/power-loss-after-a-restore.py`.
- **Cost:** one sync for each file at a start. After a restore, the start waits until the folder is on the disk.
