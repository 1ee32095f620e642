# Four silent sockets forced the close of an audience on HTTP

- **Found by** a model-made test of the timed close.
- **Showed:** 40 voters had signed off over HTTP, and the close was 64 s late "with 4 of 44 voters unheard".
- **Cause:** the wait skipped every name without a socket, so nobody seemed heard. It also took idle sockets, which are no voters, for missing.
- **Fix:** a voter on HTTP is heard until its last request, and to the end once it has signed off. Until the last ping it may yet do so. An idle socket is not missed.
- **Test:** sim: `FourSockets.*`.
- **Cost:** sockets that are cut off beside more voters on HTTP are now a minority, which no close awaits. See [the figures](../names-and-counts.md).
