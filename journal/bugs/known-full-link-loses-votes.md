# A full way in lost timely votes under `exact`

- **Found by** the largest battle's runs, and shown on one machine by a model-made check of clients' records.
- **Showed:** with the edges' way in held to 20 kB/s, 1,874 of 3,000 timely votes were `closed`.
- **Cause:** bare acknowledgements still passed, and they were the edge's only evidence.
- **Fix:** the close asks the voters for pongs, which queue behind their votes ([hearing-the-voters.md](../hearing-the-voters.md)). A jam of an edge's links to other nodes is a loss too. The same case then lost 0 of 2,883, and closed 6 s after the link was free.
- **Test:** `Voters.WhoComeBackSlowlyAreAllAwaited`, and `tests/bugs/record/full-link-loses-votes.mjs`. No test shows the rule on jams alone.
- **Cost:** see that page. The largest battle was not run again, so a loss as thin as its 0.05% may remain.
