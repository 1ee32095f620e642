# A gift counts after a take-down if the whole tally's VMs were suspended

**Open.**

- **Found by** a model-made review of [the lanes' lease](gift-after-take-down-wins.md).
- **Shows** in the simulator. All the tally cell's VMs are suspended, so their monotonic clocks stop. Meanwhile the whole stage cell restarts, cut off from them, and takes a battle down. They wake, and save a gift of 1,000, which is in the final.
- **Cause:** by the lane's clock its lease has not run out.
- **Weighed, not built:** a wall clock may have stood still too, and the lane hears no other. A take-down that waits for the lanes would close the gap, and would bring back `take-down-waits-for-tally.py`.
- **Left to try:** save a vote only once the stage has answered a question that was asked after the vote came. That needs no clock, and adds a round trip to the stage to every vote.
- **Test:** `ALateGift.DoesNotCountThoughTheTallysClocksHaveStoodStill` is expected to fail.
