# An edge without viewers vouched that clients could vote

- **Found by** a model-made check of clients' records.
- **Showed:** with the client ports out of reach across zero, 324 of 1,116 timely votes were `closed` under `exact`.
- **Cause:** an edge with under four viewers always said that it was well, and one such witness ended the wait.
- **Fix:** the evidence is the battle's own voters, summed over all edges. See [hearing-the-voters.md](../hearing-the-voters.md).
- **Test:** `Voters.WhoAreCutOffHoldTheCloseHoweverFewEachEdgeHas`, and `EDGE_VOUCHES` in `spec/close.pml`.
- **Cost:** see that page.
