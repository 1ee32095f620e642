# A carried copy that was not whole lost acknowledged gifts

- **Found by** a model-made test of the operator's tools, on real processes and ext4.
- **Showed:** a cell of one was carried, and the new machine lost power before its copy was written back. The members started, and gifts of 5 and 100 ended as `exact`, 5 to 0.
- **Cause:** the newest write-ahead file and `ends` both came back empty, which looks like a folder that never had them.
- **Fix:** the release's note says how far the logs were synced, and a copy with less is refused. An empty note gets the same advice. What the member writes while it stops, after that note, is not covered.
- **Tests:** `CarriedCopy.IsRefusedIfItsNewestFileIsShortOrMissing` and `.IsRefusedIfItsNoteIsEmpty` failed without the fix.
