# With 8 B-frames in a row her picture halted at each keyframe

- **Found by** a model-made test with the habits of real senders.
- **Showed:** 12 halts in 23 s.
- **Cause:** only cutting a chunk found the flaw, so each keyframe began another run.
- **Fix:** the group is marked as its frames come. She is then transcoded throughout, with no halt.
- **Test:** ingest: `Passage/Unpassable.*`.
