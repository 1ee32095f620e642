# One wrong clock after a restart forced a close

- **Found by** a model-made test of the core.
- **Showed:** both cells lost power 3 s before zero, and one stage member came back with its clock 90 s ahead. The final came 12 s late as `forced`, and half of the timely votes were `closed`.
- **Cause:** a restarted leader first charged up to 60 s by its own clock. The members' agreed time could then only make the battle older, so the time for waiting was gone.
- **Fix:** until the clocks agree, the gap is measured by the time that most of them have reached. Taking a charge back was no option, since cuts have shown it by then.
- **Test:** `VotingClock.OneClockThatIsAheadAfterARestartUsesUpNoTimeForWaiting`.
- **Cost:** every restart that no running member has witnessed counts as a loss for the close, even one of under a second. With a clock that is behind and a member down, the close can come later than 65 s.
