# A flipped bit in one member's index emptied another's fresh copy

- **Found by** a model-made test of storage.
- **Showed:** a member with a new disk was ready with 4 of 40 results.
- **Cause:** a scan that ended early was taken for results that had been dropped.
- **Fix:** results above a shard's floor must be consecutive, in every page that is sent and in the scrub. Dropping raises the floor. A row's checksum now covers its sequence and age, and a row is dropped only if it agrees with the index of ages.
- **Test:** `FiveResults.NeitherACopyNorTheScrubPassesOverAGap`, `FiveResults.AChangedAgeIsNotCopied`, `FiveResults.AFileOfFormat4IsProvedFromItsLastGapOn`.
- **Cost:** format 5.
- **Rejected:** dropping only a prefix. One result stamped by a clock far ahead would then keep all later ones.
