# A vote beyond its viewer's limit made a battle `capped`

- **Found by** a model-made review of the lanes.
- **Showed:** in a battle that had just used up its room, a viewer without free votes left was answered `full`. The result was then `capped`, though no valid vote had been refused.
- **Cause:** the lane looked at its room before the viewer's quota.
- **Fix:** the quota comes first, in entries of format 10.
- **Test:** `LaneState.AVoteBeyondItsQuotaCapsNoBattle`.
- **Cost:** none.
