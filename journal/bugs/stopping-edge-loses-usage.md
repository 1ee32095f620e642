# An edge that stopped or crashed lost its last usage

**Fixed for a stop. A crash has no exact fix.**

- **Found by** a model-made test of the fixes for usage, once, on real processes.
- **Showed:** an edge that got SIGTERM just after its stage's outage lost 3 of 204 viewer-seconds.
- **Cause:** a stopping edge waits 0.5 s for its last reports, but repeated one only after 1 s. So a report that the outage had swallowed was not sent again.
- **Fix:** while it stops, it repeats them every 0.1 s.
- **Test:** `Usage/UsageAfterAnOutage.*`.
- **Cost:** up to five more messages for each battle at a stop.

## Why a crash loses some

Sending a picture and recording that are two acts, and an edge can die between them. Whichever comes first, no survivor can tell whether the second followed: the viewer may be gone too.
So usage must err low or high. It errs low, since it is billed. Reporting each picture would narrow the loss from 5 s to about 0.3 s, for twenty times the entries in the stage's log. That was not built.
`UsageUnderFaults.EdgesThatCrashLoseNone` is expected to fail.
