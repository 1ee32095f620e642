# At an edge of 0.11.0, a new client could drop every picture for good

- **Found by** a model-made test of [the fix for stale bars](queued-picture-is-stale.md), which had caused it before any release. After a move to an older edge and a step of a clock, 0 of 60 segments were pictures.
- **Cause:** the client kept its last date, which only a newer edge can mend.
- **Fix:** a Joined from an older edge voids it.
- **Test:** a conformance trace.
