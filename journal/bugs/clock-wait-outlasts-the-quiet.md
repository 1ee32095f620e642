# A restarted edge's wait for a clock lost timely votes

- **Found by** a model-made test of [the fix for a start](slow-clock-revives-at-a-start.md), which brought it.
- **Showed:** the only edge restarted at zero, and no other machine told the time. It refused tokens for 5 s, and the close came after 4.5 s without seven timely votes.
- **Cause:** its marks said that it was well. And it awaited machines that have only mixers and relays, which are never asked.
- **Fix:** its door counts as shut meanwhile, and it awaits only machines with an edge or a stage member.
- **Test:** sim: `AnEdgeThatAwaitsAClock.*`; edge: `FleetTime.AwaitsNoMachineThatCannotTellTheTime`.
