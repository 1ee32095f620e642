# A second election by all made counts null without cause

- **Found by** a model-made review of storage, by reading.
- **Showed:** in a test of the shard's steps: one lane was heard, a voter came, and the stage had another election by all before the other lane was heard. The battle gave up its counts.
- **Cause:** the heard lane's newer number of reports was compared with the log's at the first election.
- **Fix:** each lane is compared with the number at the election since which it is unheard.
- **Tests:** `TwoElectionsByAll.CostNoCountIfEachLaneKnowsOnlyWhatTheLogHas` failed without the fix.
