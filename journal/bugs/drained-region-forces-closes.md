# A battle in a drained region ended as `forced`

- **Found by** a model-made test of regions.
- **Showed:** its countdown stood still for a minute, though every vote was counted.
- **Cause:** the clock and the witnesses knew only the edges of the battle's own region.
- **Fix:** they go on to the nearest region with an edge that serves.
- **Test:** `Regions.ABattleWhoseOwnEdgesDrainClosesOnTime`.
- **Cost:** the countdown runs on while viewers at home turn to another region.
