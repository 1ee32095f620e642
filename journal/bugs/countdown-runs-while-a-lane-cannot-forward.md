# The countdown ran on while a spilled battle's lane could not forward

- **Found by** the work on [the fix for one cut link](one-link-stops-spilled-battles.md), as what it left.
- **Showed:** a lane's leader was cut off from the stage, the relays and the other tally cells. No vote counted for 5 s, and the countdown did not stop.
- **Cause:** the stage heard every lane through its followers, and was not told that one could not forward.
- **Fix:** the leader names the battles with a forward that is a second old, and that no other node has taken. In a busy finale some node has it, so that stops no clock. The followers pass the news on, since such a leader reaches no stage member.
- **Test:** `Spill.TheClockStopsWhileALaneHasNoWayToForward` failed before. It now also checks that the clock runs again. The fix ran only in the simulator.
- **Cost:** a new notice, which is sent only in format 10.
- **Not covered:** a forward that a stage member or relay has taken, and cannot pass on. The close still waits for it.
