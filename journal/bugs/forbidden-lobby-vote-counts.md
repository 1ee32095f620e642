# A vote that was refused in the lobby counted after the start

*[Refusals that lanes store](refused-vote-counts.md) have replaced this fix.*

- **Found by** a model-made test of regions.
- **Showed:** three votes were answered `forbidden`, and the final was 3:0 for their host.
- **Cause:** a cut-off edge kept its copy of each vote, and cast it once the battle had started. A vote for a guest who was seated later, or for a battle that was created later, could do the same.
- **Fix:** a kept vote is cast only if it came after the start. The countdown proves that without a wall clock. Where it cannot, and the edge had not seen the lobby, wall clocks decide. A vote for a host whom the edge's copy lacks is not kept.
- **Test:** `AKeptVote.FromTheLobbyDoesNotCountAfterTheStart` and `AKeptVote.ForAGuestDoesNotCountOnceSheIsSeated`.
- **Cost:** a vote for a guest of whom a cut-off edge has not heard counts only if its client sends it again.

**Open until `finalize`.** Members of 0.9.0 cannot store a refusal, so battles from before then keep the bug. `ALobbyVoteInAnUpgrade.KeepsItsRefusalToo` is expected to fail.
