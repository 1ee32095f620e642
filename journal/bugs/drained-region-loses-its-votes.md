# A drained region left its viewers without picture or votes for 40 s

- **Found by** a model-made test of regions.
- **Showed:** after `--drain region:us`, eight viewers dialled only its edges. Their timely votes were `closed`, and the other host won.
- **Cause:** directions and Goodbyes named only the edge's own region, and the Goodbye at a draining edge's door named no edge at all. Each socket opened, so the clients' own rule for leaving a region needed 60 attempts.
- **Fix:** if no edge of its region takes clients, an edge names those of other regions, the nearest first. The Goodbye at the door names edges too. Released clients follow both. The finder's viewers were then without a segment for 0.66 s at most, in one run.
- **Test:** sim: `Regions.ADrainedRegionSendsItsViewersAbroadWithoutAGap`.
- **Cost:** the last serving edge of a region also sends its viewers abroad when it restarts, and they stay there until they ask for directions again.
