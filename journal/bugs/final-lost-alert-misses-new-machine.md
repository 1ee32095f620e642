# The alert `FinalLost` could miss a loss on a new machine

- **Found by** a model that read the code.
- **Showed:** only by reading.
- **Cause:** `increase` does not see a series that begins above 0.
- **Fix:** the rule also fires for a series above 0 that did not exist an hour before.
- **Test:** none, since the tests have no Prometheus.
- **Cost:** a gap in the scrapes can repeat the alert an hour later.
