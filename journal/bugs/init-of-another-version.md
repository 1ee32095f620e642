# An edge served the init segment of another codec version

- **Found by** a model-made review of the design.
- **Showed:** a battle of version 5 did not decode after the edge had served one of version 4.
- **Cause:** the cache's key lacked the version.
- **Fix:** the key has it.
- **Test:** `Door.AnInitSegmentIsThatOfItsBattlesCodecVersion`.
- **Cost:** none.
