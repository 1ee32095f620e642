# A kept copy that could not count took the place of one that could

- **Found by** a model-made review of the fixes to votes, and then shown in the simulator.
- **Showed:** at a cut-off edge, a viewer sent a vote under another room's token, or for a wrong host, and then corrected it under the same ID. Both were answered `retry`. Without a further resend the vote did not count.
- **Cause:** the edge kept one copy for each ID and person, and took the second for a resend of the first.
- **Fix:** the key also has what the token opens, and the host. Kept copies are cast in their order of arrival, so an ID still counts for the first host that it named.
- **Tests:** `AFirstVote.IsKeptBesideACopyUnderAnotherRoomsTokenOrForAWrongHost`, and `AFirstVote.CountsForTheFirstHostThatItNamed` for the order.
- **Cost:** 16 bytes for each kept vote.
