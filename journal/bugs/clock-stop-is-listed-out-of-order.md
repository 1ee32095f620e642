# `clock_stopped` named a later segment, and came out of order

- **Found by** a model-made test of records, on real processes.
- **Showed:** after a pause of the stage, the event's index was cut 4 s after its time, and `at_ms` went back along the list.
- **Cause:** a gap shows only at the next cut. The event was dated back, but kept that cut's index and place.
- **Fix:** it gets the index of the cut before, and goes ahead of the calls that were served in the gap.
- **Tests:** `Chronicle.AStopForMissedCutsIsListedAtTheCutBeforeThem`. Each was later seen to fail with the fix taken out.
- **Cost:** it applies from format 10. The list of a running battle can gain an event before its last.
