# A ban cleared a visit that went on under another `sub`

- **Found by** a model-made reading of the timed close.
- **Showed:** in the simulator, a banned client joined again with its visit and another `sub`, and was cut off. The result had 0 unheard.
- **Cause:** a ban ends a visit as a Leave does, but its client draws no new one.
- **Fix:** from format 12 on, a banned name's visits are tied to no other name's.
- **Test:** sim: `ABannedVisit.IsInTheCountAgainUnderAnotherSub`.
