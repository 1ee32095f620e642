# A change of leader lets the countdown run on into a tally's outage

Open.

- **Found by** the auditor, in a model-made closing check: seed 951925414, on a busy machine.
- **Shows:** most of a tally cell died, and 1.3 s later most of the stage for 0.7 s. The countdown stopped 3 s into the tally's outage, and not 1 s. No vote was lost, and the finals were right.
- **Cause, by reading:** a leader that takes over a running clock gets a second from then to hear the lanes.
- **No fix was tried.** Without that second, every handover would stop the clock until the lanes have answered.
- **Test:** `VotingClock.StopsASecondIntoATallyOutageThoughTheStageChangesItsLeader`, which is expected to fail.
