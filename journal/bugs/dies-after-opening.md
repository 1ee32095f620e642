# A member that died just after its cell's restart kept an overdue battle voting

- **Found by** reading [the fix for stepped clocks](most-clocks-step-and-close-early.md), and then by a model-made test of the operator's tools, on real processes.
- **Showed:** a stage cell is down for 85 s, and one member dies between the opening's commit and the first cut. The outage was not charged, so the battle voted on and ended `exact` 90 s late.
- **Cause:** a leader measures a gap only once it has every member's word on the clocks, and it forgot that word when the member's link was reset.
- **Fix:** what a member has told of the past stays true. Its link's end now only ends its agreements, and takes its clock out of the present one.
- **Test:** `VotingClock.CountsAnOutageOfAllThoughOneMemberDiesAgainAtOnce`, seen to fail without the fix.
- **Cost:** none. A leader that has never heard some member still waits for it before it charges the gap.
