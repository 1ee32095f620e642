# An empty member with another number of logs joined its cell

- **Found by** a model-made test of the operator's tools, as a sibling of a refused edit of `logs`.
- **Showed:** in the simulator, a member on an empty disk took the cell's epoch although its fleet file gave the cell fewer logs.
- **Cause:** pulses compared only the list of members.
- **Fix:** the hash covers the number of logs too, and `status` says so.
- **Test:** `Seats.AnEmptyMemberWithOtherLogsInItsFileIsNotAdmitted`, which fails without it.
- **Cost:** none.
