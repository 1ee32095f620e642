# One failed `fork` killed a machine's nodes

- **Found by** a model-made test of failures known from other servers.
- **Showed:** a node died at the limit of processes, and `duelcast machine` killed the others and exited.
- **Cause:** the error left the supervisor's loop, and `Children` kills its nodes when it is destroyed.
- **Fix:** a failed start is logged, and tried again each second. No error of a reload ends the loop either. The unit has no limit on starts.
- **Test:** `Supervision.AFailedForkCostsNoOtherNodeAndIsTriedAgain`.
- **Cost:** none.
