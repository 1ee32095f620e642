# A vote that one edge handed back and another answered left its voter unheard

- **Found by** a model-made test of the timed close.
- **Showed:** after a stall of 0.4 s, 12 of 12 voters were unheard, though all votes counted.
- **Cause:** only a verdict on the same socket made the edge forget a refusal.
- **Fix:** Echo and Leave say when all votes have their verdicts.
- **Test:** `AVisit.IsHeardOnceAnotherEdgeHasAnsweredItsVote`, `AVisit.MayLeaveOnceAnotherEdgeHasAnsweredItsVote`.
- **Cost:** a byte in each message. A client of 0.9.0 stays unheard in this case.
- **Not taken:** forgetting a refusal that is not followed by a resend. A frozen page does not resend either.
