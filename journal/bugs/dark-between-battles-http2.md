# With HTTP/2, a short outage between two battles delays the next picture (open in part)

- **Found by** the same model-made test as `dark-between-battles`.
- **Showed:** behind nginx with HTTP/2, the picture took 5.3 to 6.1 s after an outage of 8 s. The limit is 2.8, and with HTTP/1.1 it took 0.4 s.
- **Cause:** every request rides the one HTTP/2 connection, and so waits for TCP's back-off. A page cannot close that connection. Its probe got through on another, as it has no cookies, but the request that followed did not.
- **Fix:** once a request has been given up, and until that connection answers again, each request also goes without cookies. Only a success of that copy counts, since a gateway may demand them.
- **Test:** `tests/bugs/clients/dark-between-battles-http2.mjs`.
- **Failed attempt:** at first any 200 was a success. A model-made test of this fix put a sign-in page in the way, which the player took for the answer, and stopped (`sign-in-page-taken-for-answer.mjs`). A redirect or HTML no longer counts.
- **Cost:** requests go twice for those seconds.

**Still open** for a page of another site, whose second connection is the one with cookies. It could read that only if the edges allowed credentials from every site, which they should not.
`other-site-dark-between-battles-http2.mjs` is expected to fail. By reading, a second outage can also clog the other connection while that is still open.
Sending the battle and its init segments over the WebSocket would cure both, and changes the protocol.
