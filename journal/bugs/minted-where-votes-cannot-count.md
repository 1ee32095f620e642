# New battles stayed in a region whose tally was down

- **Found by** a model-made test of regions, on real processes.
- **Showed:** with one region's tally down and another region healthy, a new battle was placed in the first, counted no gift, and ended `forced`.
- **Cause:** minting asked only whether a shard had a leader and room.
- **Fix:** a shard says that it is a last resort once none of its tally cells has worked and had room for 2 s. An edge goes through its regions for a better shard first. The 2 s keep an election or a hiccup from sending battles abroad.
- **A failed attempt** looked at all the region's tally cells when the shard's own failed. The links of a tally node then grew with the fleet, which `Growth.*` showed.
- **Tests:** `Regions.NewBattlesAvoidOneWhoseTallyIsDownWhileAnotherWorks`. Each was later seen to fail with the fix taken out.
- **Cost:** a third value in a byte of a cell's news, from format 10. An ID that was minted before the fault, or in its first 2 s, stays in its region.
