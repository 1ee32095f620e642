# A left encoder went on air after an hour, or after both desks had restarted

- **Found by** a model-made review of the journal.
- **Showed:** by the code. A test asserted the hour as right.
- **Cause:** shards kept a host's encoders for 30 minutes, and only if they knew that she had left one.
- **Fix:** see [Which device is live](../which-device-is-live.md#as-long-as-its-token).
- **Test:** stage: `HerDevices.ItIsStillLeftOnAnotherEvening*`, `HerDevices.OneThatWasAwayWhileSheFirstUsedAnApp*`.
