# A read error on the fleet file killed a machine's nodes

- **Found by** a model-made test of disks that fail.
- **Showed:** the file's disk gave EIO at a reload, and `duelcast machine` exited and killed its nodes.
- **Cause:** the stream's exception was not among those that the supervisor caught.
- **Fix:** `FileWatch` catches every failure of a reload and tries again, and a failed read names its file.
- **Test:** `Supervision.AReadErrorOnTheFleetFileEndsNothing`.
- **Cost:** none.
