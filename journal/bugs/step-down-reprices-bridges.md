# A step down in size made earlier bridges cost more

- **Found by** seed 23000210.
- **Showed:** a viewer that had stalled across the end of an outage tapped to the lowest rung. It got one picture, and then bridges for 3 s.
- **Cause:** the edge charged the last bridges to the bitrate cap at the present rung, and not at their own. A picture of the top rung had been counted into one of them, as many segments were in flight.
- **Fix:** a bridge is charged at the rung on which it was sent.
- **Test:** `Transit.AStepDownDoesNotMakeEarlierBridgesCostMore`. No story of ours met the moment that the seed did.
- **Cost:** none.
