# A WHIP host's muted words were heard in the next call

- **Found by** a model-made test of the call and the hosts' connectors.
- **Showed:** 2.1 to 2.3 s of them, after a stall of 4 s across the battle's end.
- **Cause:** her stand-in in the next call was new, and knew neither the bar nor her lag.
- **Fix:** the feed owns the clock, and a new stand-in passes nothing that was due before it was made. See [A bar belongs to the device](../bars-outlast-battles.md).
- **Test:** stage: `Each/CallBars.*`. It missed the bug until its backlog drained over time, since a new stand-in drops a single burst anyway.
