# Release 0.5.0 ran on a tally folder of 0.6.0

- **Found by** a model-made review of the changelog, which says that earlier releases refuse such a folder.
- **Showed:** the program of 0.5.0 started on a tally node of `tests/fixtures/0.6.0`, with no word. Only a stage was refused, for its result store.
- **Cause:** the log's files had gained lineages and vacant seats, but kept version 2. An old program reads past both. No loss was shown.
- **Fix:** they have version 3. Version 2 is still read.
- **Test:** `Formats.EarlierReleasesRefuseTheFolder`.
- **Cost:** a tally too needs its backup to go back to 0.5.0, as the manual already said.
