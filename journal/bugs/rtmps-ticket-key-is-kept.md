# RTMPS never changed its ticket key

- **Found by** a model-made test of other projects' field reports.
- **Showed:** tickets had the same key a day later.
- **Cause:** the port used OpenSSL's defaults.
- **Fix:** it gives no tickets and keeps no sessions.
- **Test:** `IngestRole.RtmpsLeavesNothingToResumeASessionWith`.
- **Cost:** each dial has a full handshake.
