# Goodbyes during an outage of the stage forced the close

- **Found by** a model-made test of the close, on real processes.
- **Showed:** the stage cell was down for 27 s, and all 12 viewers left in good order meanwhile. The result was `forced`, 64 s late.
- **Cause:** an edge kept goodbyes for a minute, but stopped watching a deserted battle after 20 s, and so told nobody. The restarted stage awaited the voters in its log.
- **Fix:** the edge watches the battle for as long as it keeps the goodbyes.
- **Test:** `Voters.WhoLeaveInALongOutageOfTheStageDelayNothing` and `tests/bugs/record/goodbyes-in-a-stage-outage.mjs`. Both failed before.
- **Cost:** an edge whose last voter has left watches a voting battle for a minute longer.
