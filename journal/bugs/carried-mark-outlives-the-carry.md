# Long after a carry, members refused their own folders

- **Found by** a model-made test of [the fix for unchecked carries](unchecked-carry.md), which caused it.
- **Showed:** a carried member exited at every start with "the data folder is a copy". Nothing was lost. Either it had got an empty disk and was restarted while it caught up, or its cell's addresses had been changed and changed back.
- **Cause:** the fleet file's mark stays for good, and any log that ended in another place was taken for the carried copy.
- **Fix:** a disk that has never had a vote is no copy. It counts for no more than an empty one, and most members cannot be such after a move. Each carry also has a random name in its mark. A folder that has served since notes that name and its epoch in `arrived`, and the mark then no longer applies to it. Another carry to the same place has another name.
- **Rejected:** a note that the folder began empty, or one without the epoch. Both would survive a copy of 0.9.0's unreleased folder over it. A block copy under the same name passes for the original, so that cannot void the mark either.
- **Tests:** `Moves.ADiskThatBeganEmptyIsNoCopyHalfwayThroughTheLog` and `tests/bugs/operator/carried-address-returns.py`, which both failed before.
- **Cost:** one small file in each carried folder.

## Still open

A further model-made test found two refusals, and neither loses data. No fix was tried.

- A disk that is replaced while its machine has another address gets no note `arrived`, so it passes for a copy once the address is changed back. `tests/bugs/operator/carried-address-returns-to-a-new-disk.py` is expected to fail.
- A backup from before the carry is refused on the new machine. It has the same bytes as an unreleased copy, so the manual now says to use an empty folder.
