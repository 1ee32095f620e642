# A failed reload was never tried again

- **Found by** a model-made test of failures known from other servers.
- **Showed:** an edge had no free descriptor when its file was edited, and kept the old keys for good.
- **Cause:** the file's version was recorded before the attempt, whatever its outcome. The supervisor had its own copy of that logic.
- **Fix:** both use `FileWatch`, which repeats a failed attempt after pauses that grow to 8 s. It also notes certificates' versions before they are read, so that one renewed during a start is taken up.
- **Test:** `Operator.AnEditThatFindsNoFreeDescriptorIsTakenUpLater`.
- **Cost:** a node parses a refused file every 8 s. Not measured.
