# A clock that is fair to viewers

The countdown was 2 s short of `voting_s`, and the battle closed by its timeline whatever else happened. On real processes, viewers 2 s and 4 s behind
lost 22% and 100% of the votes of their last second. A tally outage of 10 s across the close lost 45 to 62% of the timely votes.

The rule is now a full countdown, a grace of 5 s, and a clock that stops while votes cannot be taken. The hard part is knowing when that is.

## When may the battle close?

| Rule | Outcome |
|---|---|
| Unless the bar is stale (badffb8) | A lane is stale only after about half a second, or a second if its leader lives but cannot commit. And the bar says nothing about edges: with all of them out, the auditor saw 167 of 471 timely votes closed |
| A longer grace | Not built. Any fixed length has a last half second, and the grace is in platforms' contest rules |
| With proof (71e1080) | Chosen. Through the grace the stage probes each lane and three edges ten times a second. It closes only once all lanes and one edge have answered a probe sent after the grace's end |

A lane answers a probe only after it has committed an entry and sent its counts, so the close also has every vote that reached a lane before the probe.
The probes of all a node's battles are shared, and a node with no battle near its close sends none. An undisturbed close came within 0.15 s of its time in
the simulator, on 30 seeds.

Every interruption of the grace becomes a cut with flag 8, so the rule has one piece of replicated state and can be checked from the segments alone.
We first meant to keep the grace in the leader's memory. Leaders that kept changing could then have put off the close for ever. Now each restart of the
grace uses up at least one of the 60 s worth of stopped cuts. The restarted grace itself is not charged, as an outage of 58 s would otherwise not be followed by a full one.

Time without a stage is not charged either. It has no cuts, and no node can measure it without trusting a wall clock.

## What we missed

While the clock stands still, viewers see time left and go on tapping. After 55 s each had about 280 open votes, and resends counted against the limit of 30 a second.
Random seeds and the auditor found that the grace could not drain them, and `FairClose` lost 429 timely votes in one run. Letting a vote that was told to retry come again for free
left 26. Those were new taps, crowded out by resends of counted votes whose answers still waited for the bitrate cap. The edge now answers such resends from memory, and none is lost.

That memory is the connection's. A viewer that changes edge with over about 200 open votes, just as a stop at the end of the countdown is over, can still lose some.

## Checks

`FairClose` starts each kind of outage at four moments, from 6 s to 1.1 s before the close, with screens up to 4.5 s behind. Two planted bugs fail it on its three default seeds.
`close-without-proof` loses timely votes when the edges are gone and when a cell's disks are stuck. `grace-goes-on-after-an-outage` closes too early in every outage story, though it
lost no vote there, because the clients retry within a second.

Entries of format 1 replay with the old countdown and the old close. A battle that is running at the upgrade gains the 2 s and the grace at its next cut.
