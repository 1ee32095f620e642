# After a stage's long outage a close was far over 65 s late

- **Found by** a model-made check of clients' records, and by a model-made test of votes.
- **Showed:** with a stage's majority killed for 85 to 125 s, the battle went on with all its remaining time, and closed as much later.
- **Cause:** a restarted leader had only its own wall clock and the last leader's to go by. It believed a minute of the gap at most, and none beyond two.
- **Fix:** a battle's cuts record when it began by the time on which most members' clocks agree, and again when that shifts. A leader whom no running member has told takes the age from the same agreement. A majority's time for the gap's end alone would not do, since the start was one leader's word.
- **Test:** `VotingClock.CountsAllOfAnOutageAfterWhichNoRunningMemberLeads`. `VotingClock.BelievesNoSingleWallClockAfterARestart` guards the other side.
- **Cost:** one field in a battle's stored state. If most members come back with the same wrong time, or a cell's only member does, voting battles end early as `forced`. Battles that an earlier release left voting keep the old rule for that one restart.
