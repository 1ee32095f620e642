# A counted ID was refused if its repeat named a host that nobody can be

- **Found by** a model-made review of the votes.
- **Showed:** a gift counted, and was answered `unknown_host` when it came again with an empty host. So was a free vote, and either with a mistyped host in a battle that has had 32.
- **Cause:** the edge refused such a vote by itself, and only a lane knows whether an ID has counted.
- **Fix:** it goes to its lane with an objection of its own. The lane stores no refusal, so the corrected vote still counts, also for a later guest.
- **Test:** `Door.ACountedIdIsNotRefusedIfItsRepeatNamesAHostWhoCanNeverBeSeated`.
- **Cost:** that refusal now needs the tally, so `OpenSockets.AReusedTagGetsNoAnswerOfItsLastVote` gets its prompt refusal from a vote for another battle. Battles from before the upgrade was finalized answer as before.
