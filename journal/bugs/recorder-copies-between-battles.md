# `duelcast record` stood still between two files

- **Found by** a model-made reading of the fixes for 0.10.0.
- **Showed:** when a next battle needed a second file, the command first copied the first one to index it. With that copy held up, it never began the next battle. Pictures are kept for only 15 s.
- **Cause:** the copy ran on the recorder's only thread.
- **Fix:** all files are copied at the command's end.
- **Test:** "a recorder goes on in a second file..." in `tests/integration/records.test.js`.
- **Cost:** an earlier file gets its index and its "Wrote" line only then. It plays without the index.
- **The fix's own bug:** a further model-made test deleted the earlier file on a nearly full disk. That freed no room, and the recording died. The command now lets go of a deleted file at the next segment, which `tests/bugs/operator/recorder-holds-a-deleted-file.py` shows.

A copy on a second thread lost on paper. It could fill the disk under the running recording.
