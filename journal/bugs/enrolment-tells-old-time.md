# An enrolment's `time_left_s` was as old as the edge's copy

- **Found by** a model-made test of the timed close.
- **Showed:** 30 s were told when none were left. A vote 2 s later was `closed`, and the result had 0 unheard.
- **Cause:** the countdown changes without a new version, and the answer printed the edge's copy. So did a sign-off that leaves.
- **Fix:** once the roster has the voter, both ask the stage, unless the copy's countdown has run out.
- **Test:** front: `DoorsVoters.AreToldTheTimeThatIsLeftNow`.
- **Cost:** up to 100 ms more for each answer. An edge's questions about one battle are shared.
