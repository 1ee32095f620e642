# A machine ran on an old fleet file unseen

- **Found by** a model-made test of the operator's tools.
- **Showed:** the last step of a key rotation missed one machine. The removed key still worked there, and `status` exited 0.
- **Cause:** no report said which file a node had in force.
- **Fix:** `/status` and a metric carry a digest of the parsed file, keyed by the node secret. `status` names the nodes with another, and exits 1. Nodes of another release are not compared, since new settings change the digest, and a rolling upgrade would never see exit 0.
- **Test:** `Operator.StatusFailsWhileANodeRunsOnAnotherFleetFile`.
- **Cost:** `status` needs the real file, secrets included.
