# `finalize` exited 0 though no node was upgraded

- **Found by** a model-made test of the operator's tools.
- **Showed:** the new program printed "the fleet has format 9".
- **Cause:** it compared the fleet's format only with the newest that a node has.
- **Fix:** it refuses unless a node has its own.
- **Test:** `UpgradeStatus.FinalizingBeginsOnlyWithAllNodesAndGoesOnWithoutSome`, which failed before.
- **Cost:** none.
