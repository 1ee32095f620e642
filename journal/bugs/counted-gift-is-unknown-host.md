# An ID that had counted was answered `unknown_host` after the close

- **Found by** a model-made test of the fixes to votes, on real processes.
- **Showed:** a gift for a mistyped host got 503, was corrected under the same ID, and counted. After the close a retry of the first copy got `unknown_host`, on which the manual says to refund. Free votes did the same.
- **Cause:** after the close, an edge refused a vote for an unknown host by itself. No copy for that host can have counted, but one for another host can.
- **Fix:** the edge first looks a gift up in the battle's ledger. A free vote goes to its lane with an objection, as it does before the close.
- **Tests:** `Door.AGiftThatCountedOnceItsHostWasCorrectedIsNotRefusedAfterTheClose` and `Door.AFreeVoteThatCountedOnceItsHostWasCorrectedIsNotRefusedAfterTheClose`.
- **Cost:** this refusal needs the stage or the tally, so in their outage the answer is `retry`. Such a free vote is `expired` once the IDs have been dropped.
- **Not covered:** a copy for a host that nobody can be, such as an empty ID or a 33rd host, is still `unknown_host` whatever its ID has done, unless it is a gift after the close. The ID never counts for that host.
