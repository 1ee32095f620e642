# A battle that waited for room took no votes while its clock ran

**Found by** a model-made test of the way of a vote.

**How it showed.** The only other tally cell was down when a battle outgrew its first. Every new vote got `retry`, the countdown ran out, and all 43 timely taps were `closed`.

**Cause.** The clock asked only whether the lanes were heard.

**Fix.** A lane that has told a vote to retry for lack of room says so in each message to the stage, until it has spilled, is capped or has room. Its followers say it too when asked for a silent leader.
After a second of that the clock stops. The stage answers such a report with any spill order that the lane lacks, since orders otherwise travel only with confirmations.
A battle that is beyond its share but still within its margin takes votes, so its clock runs.

**Test.** `TwoCells.TheClockStopsWhileABattleWaitsForRoom`.

**Cost.** A cause in a message between nodes. The clock may stand for half a second after room is found.
