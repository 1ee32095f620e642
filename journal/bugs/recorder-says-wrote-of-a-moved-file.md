# A recording that was moved to another disk lost its rest

- **Found by** a model-made test of the clients.
- **Showed:** the operator moved the open file to another disk after 3 s. The command said "Wrote 11.5 s" and exited 0, but the only file had 3 s.
- **Cause:** such a move deletes the file that is being written. At its end the command made a whole copy, found no file to replace with it, and removed it.
- **Fix:** a file that was deleted before its end is saved under an unused name, which the command prints. If that fails, so does the command.
- **Test:** `ARecording.ThatWasDeletedBeforeItsEndIsSavedUnderANewName`.
- **Cost:** a file that is deleted on purpose while it is being written comes back, and keeps its room until then.
