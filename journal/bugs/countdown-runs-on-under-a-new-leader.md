# The countdown ran on if the stage changed its leader in a tally's outage

- **Found by** the simulator.
- **Showed:** it stopped after 2 to 3 s, where 1 s is promised.
- **Cause:** a new leader gave the lanes a fresh second.
- **Fix:** that second counts from the last leader's newest cut, or is over if that cut was stale. The countdown then stands until a lane is heard.
- **Test:** `VotingClock.StopsASecondIntoATallyOutageThoughTheStageChangesItsLeader`.
- **Cost:** a slow election can stop the countdown for one cut.
- **First try:** counting from half a second before that cut, which is when the lanes may last have spoken. Planned hand-overs then stopped the clock too, and 22 of them made a close 2.3 s late.
