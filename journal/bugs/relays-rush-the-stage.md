# After a short blackout, every relay of a wide battle turned to the stage

- **Found by** `Growth.LinksPingsAndPacketsDoNotGrowWithTheFleet`, once other changes had reshuffled its one seed.
- **Showed:** after 0.6 s without a network, a stage member had 121 links on 64 machines, against 67 on 32. The test failed on 3 of 12 seeds, in different figures.
- **Cause:** a relay whose two parents were both silent took its news from the stage at once. TCP brings links back one by one, so 46 relays did that for 0.2 s.
- **Fix:** a relay that has a source, and no question open, waits from one review to the next. The member's links are then 75 to 95 on ten seeds.
- **What remains:** on 1 of those 10 seeds the worst relay's pings after its home's stall are 1.52 times as many, against a limit of 1.5. That was not traced.
- **Test:** `Growth.ARelayTurnsToTheStageOnlyIfItsParentsStaySilent`, which fails without the fix.
- **Cost:** if both parents die together, news reaches that relay's edges up to two reviews later.
