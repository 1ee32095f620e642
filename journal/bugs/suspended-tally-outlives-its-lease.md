# A gift counts after a take-down if the whole tally's VMs were suspended

**Fixed while the lane keeps its leader.**

- **Found by** a model-made review of [the lanes' lease](gift-after-take-down-wins.md).
- **Shows** in the simulator. All the tally cell's VMs are suspended, so their monotonic clocks stop. Meanwhile the whole stage cell restarts, cut off from them, and takes a battle down. They wake, and save a gift of 1,000, which is in the final.
- **Cause:** by the lane's clock its lease has not run out.
- **Weighed, not built:** a wall clock may have stood still too, and the lane hears no other. A take-down that waits for the lanes would close the gap, and would bring back `take-down-waits-for-tally.py`.
- **Tried and undone:** saving a vote only once the stage has answered a question that was asked after the vote came. Each batch waited in the lane's briefing, and a tally node asked its stage nodes at once, or 10 ms after its last question.
  That needs no clock, and the test below passed, as did all other tests of the stage and the tally. But it adds a round trip to the stage to every vote, and up to 10 ms, while the sum in `src/contracts/model/deadlines.h` leaves nothing of the 250 ms that an answer may take.
  With 20 ms of lag between nodes, 36 answers took 250 ms, and so both cases of `ASlowMember.HandsOnItsLogsThoughTheMembersAreFarApart` failed, which pass without it. No other test of the simulator failed. Its random seeds and real processes were not run.
  The round trip cannot overlap the lane's commit, since a restarted stage takes all that the lane has committed.
- **Fix:** the leader knows which of its votes were never confirmed, and so never acknowledged. A stage in doubt takes no higher count of a battle that it has taken down. It asks the lane to seal at what may have been answered, and takes that. No clock is read, and votes take no further round trip.
  Acknowledged votes that a restored stage has forgotten still count (`Restored.ATakeDownKeepsTheAcknowledgedVotes*`).
- **Rejected, by reasoning:** reporting the unanswered points with the counts. A follower may be heard first, and the confirmation of the other battles would have acknowledged the gift.
- **Test:** `ALateGift.DoesNotCountThoughTheTallysClocksHaveStoodStill`, which was a known bug.
- **Cost:** a battle that a restored stage takes down before it hears a restarted tally was `forced` if the lanes had more, though those points were right. 0.10.0 said `exact`, and could not know.
  So each entry of a lane now has its leader's boot clock, in about 14 bytes, and a lane tells how old its last vote is at least. A clock that has stood still only makes that less. If the vote is older than the stage's doubt, the result is `exact` again (`tests/bugs/storage/restore-without-tally.py`).
  The first version compared it with the start of the leader's term, and failed, since the shard goes back to its usual leader 2 s after a restart. It stays `forced` if that machine has rebooted, or another leads the lane.
- **What remains:** if the woken leader also restarts or loses the lead before it is heard, the next one cannot tell the gift from an acknowledged vote that a restored stage has forgotten. Only a further commit before each answer would put that into the log.
  The gift then counts, and the outcome is `forced`. `ALateGift.MakesTheResultForcedIfTheWokenTallyRestartsToo` is expected to fail.
