# A proxy's clean stop cleared all its voters

- **Found by** a model-made test of the timed close.
- **Showed:** 12 timely votes missed an `exact` result with 0 unheard.
- **Cause:** the close code 1001 counted as Leave, and a proxy sends it too.
- **Fix:** no close code clears a voter. Behind a proxy, 1001 counts as a broken connection, so the close waits.
- **Test:** `OwnWord.IsNotAProxysCloseCode`.
- **Cost:** a page of 0.9.0 that closes stays unheard. [Visits](../visits.md) has the design and its costs.
