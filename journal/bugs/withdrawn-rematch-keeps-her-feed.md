# A host stayed on air in a rematch that was called off

- **Found by** a model-made test of the clients.
- **Showed:** after `next` was cleared, that lobby still took her chunks.
- **Cause:** nothing ever ended the copy.
- **Fix:** [each chunk is copied only on the stage's word](told-hidden-while-on-air-in-rematch.md).
- **Test:** `Rematch.GetsACopyOnlyWhileItIsNextAndTheHostIsNeitherBlankedNorMuted`.
- **Cost:** none.
