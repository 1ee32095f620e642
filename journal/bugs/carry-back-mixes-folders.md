# A folder that was carried onto an old one lost gifts

- **Found by** a model that read the code.
- **Showed:** three machines were replaced one by one, and their cells later carried back and copied over the old folders. A battle with acknowledged gifts of [3, 500] had [3, 0].
- **Cause:** a successor numbers its write-ahead files from 1. The old folder's higher numbers outlasted the copy, were read last, and took the logs back without a sign of damage.
- **Fix:** a released folder is refused if it has the stamps of two folders, or if files beyond the one that `ends` names take a log back. The stamp also guards against a result store's stale journal. The second rule is for old folders of 0.9.0, which have no stamp.
- **Tests,** in `tests/bugs/operator`: `carry-back-mixes-folders.py` failed before, and `carry-back-onto-earlier-folders.py` failed with only the stamps.
- **Cost:** an empty file in each folder, and a second reading of the logs at the first start after a carry.
