# With HTTP/2, a short outage between two battles delays the next picture (open)

- **Found by** the same model-made test as `dark-between-battles`.
- **Showed:** behind nginx with HTTP/2, the picture took 5.3 to 6.1 s after an outage of 8 s. The limit is 2.8, and with HTTP/1.1 it took 0.4 s.
- **Likely cause,** not traced: every request rides the one HTTP/2 connection, and so waits for TCP's back-off. A page cannot close that connection.
- **Tried:** the fix of `dark-between-battles`, after which it took 5.5 s.
- **Not tried:** sending the battle and its init segments over the WebSocket, which changes the protocol.
- **Test:** `tests/bugs/clients/dark-between-battles-http2.mjs`, which is expected to fail.
