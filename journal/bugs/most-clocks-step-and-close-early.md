# A step of most stage clocks closed a battle minutes early

- **Found by** simulator seed 9604604, at commit 709eaf2.
- **Showed:** two of three members' wall clocks stepped an hour on, and two members restarted. A battle of 5 minutes closed after 6 s, as `forced`. The third member had run throughout.
- **Cause:** that member had missed the newest cut, so nobody knew its age. The leader then believed the two clocks that agreed, and took the step for an outage. A step back hid a real outage likewise.
- **Fix:** each member remembers the times on which it has seen most clocks agree, and carries them on by its monotonic clock (`src/stage/cell_time.h`). The leader takes the least gap that any of them gives. It waits for every member's word, unless it has one that was running at the cut.
- **Rejected:** each member's own reading in the battle's stored state needs a new format. Asking the members for each battle's age fails for one that was created while they were cut off.
- **Test:** `VotingClock.TakesNoStepOfMostClocksForAGapWhileAMemberKeepsRunning`. Without the fix its battles close 39 s early or 40 s late.
- **Cost:** a few bytes between members twice a second. A gap is measured too short by a step, or by a pause of a running member's VM, in the two minutes before it. When all have restarted, most clocks are still believed: nothing else in the cell can tell.
