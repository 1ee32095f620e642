# A wrong SRT passphrase left no trace

- **Found by** a model-made test of the hosts' connectors.
- **Showed:** no line in the log, and no count.
- **Cause:** libsrt rejects such a caller by itself, after the node's own check.
- **Fix:** a caller that has passed the check and is not accepted within 0.5 s is logged and counted.
- **Test:** `IngestRole.SrtTakesATokensSignatureAsThePassphrase`.
- **Cost:** none.
