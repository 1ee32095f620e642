# A vote that an edge had no room for forces the close, though its resend counts

**Open.**

- **Found by** a model-made review of the votes.
- **Shows** in the simulator. It takes an edge that holds 120 MB of undecided votes, which is over 300,000 viewers' votes.
- **Cause:** the edge remembers only that the battle lost a vote there, so its mark never passes that time. The close is a minute late and `forced`, but lacks nothing.
- **Weighed, not built:** remembering the IDs needs the room that the edge lacks. It would also help little, since `retry` sends the client to another edge, of whose answer this one never hears.
  Forgetting the vote would let an `exact` result lack one that a surviving edge has read.
- **Test:** `Backlog.AViewersVoteThatFoundNoRoomHoldsNoCloseOnceItsResendHasCounted` is expected to fail.
