# Over 16 slices never passed through, and the cause was false

- **Found by** a model-made test with the habits of real senders.
- **Showed:** the log blamed her format.
- **Cause:** every refusal of a frame counted as `format`.
- **Fix:** the cause is `slices`, and names the setting. She is still transcoded, since the limit bounds what a frame costs a mixer, and 0.11.0's mixers refuse more.
- **Test:** ingest: `Passage/Unpassable.*`.
