# A TCP health check counted as a client that was turned away

- **Found by** a model-made test of the API.
- **Showed:** with TLS, checks every 2 s and one edge's restart, closes were 60 s late and `forced`.
- **Cause:** the listener counted every connection that had closed before it was accepted.
- **Fix:** it counts one only if it had waited for 0.4 s, a client's shortest turn.
- **Test:** `Tls.AHealthCheckIsNoClientThatWasTurnedAway`.
- **Cost:** none.
