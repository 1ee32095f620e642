# A logo was decoded for each cut and size, and not charged

- **Found by** a model-made review, by reading. No harm was seen.
- **Cause:** the panel read the PNG each time, and admission knew nothing of it.
- **Fix:** a mixer keeps up to 128 decoded logos, and charges a cut that has one 2 ms, which is an estimate.
- **Test:** `Logo.IsDecodedOnceAndCharged`.
- **Cost:** up to 34 MB in a mixer.
