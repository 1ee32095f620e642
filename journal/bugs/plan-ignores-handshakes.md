# A plan did not allow for the TLS handshakes of a lost edge's viewers

- **Found by** a model-made review.
- **Showed:** 28,500 viewers on three machines got 4 edges. After one machine's loss, each that is left would need over 3 s for handshakes alone with RSA-2048.
- **Cause:** the limit was only a sentence in the manual.
- **Fix:** with `[client_tls]`, the edges that a lost machine or zone leaves get at most 1.5 s of handshakes each. The cost goes by the certificate's key. Those of P-384 and RSA-3072 are estimates from `openssl speed`.
- **Test:** `FleetCommand.APlanLeavesRoomForTheHandshakesOfLostViewers`. It checks the arithmetic, and no load was run on such a plan.
- **Cost:** that fleet gets 11 edges, or 7 with P-256. Lowering `edge_viewers` instead would have refused viewers for good after the fleet had grown.
