# A gift counts after a take-down if the whole tally's VMs were suspended

**Open.**

- **Found by** a model-made review of [the lanes' lease](gift-after-take-down-wins.md).
- **Shows** in the simulator. All the tally cell's VMs are suspended, so their monotonic clocks stop. Meanwhile the whole stage cell restarts, cut off from them, and takes a battle down. They wake, and save a gift of 1,000, which is in the final.
- **Cause:** by the lane's clock its lease has not run out.
- **Weighed, not built:** a wall clock may have stood still too, and the lane hears no other. A take-down that waits for the lanes would close the gap, and would bring back `take-down-waits-for-tally.py`.
- **Tried and undone:** saving a vote only once the stage has answered a question that was asked after the vote came. Each batch waited in the lane's briefing, and a tally node asked its stage nodes at once, or 10 ms after its last question.
  That needs no clock, and the test below passed, as did all other tests of the stage and the tally. But it adds a round trip to the stage to every vote, and up to 10 ms, while the sum in `src/contracts/model/deadlines.h` leaves nothing of the 250 ms that an answer may take.
  With 20 ms of lag between nodes, 36 answers took 250 ms, and so both cases of `ASlowMember.HandsOnItsLogsThoughTheMembersAreFarApart` failed, which pass without it. No other test of the simulator failed. Its random seeds and real processes were not run.
  The round trip cannot overlap the lane's commit, since a restarted stage takes all that the lane has committed.
- **Test:** `ALateGift.DoesNotCountThoughTheTallysClocksHaveStoodStill` is expected to fail.
