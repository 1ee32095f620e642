# A viewer whose token had died unseen changed edges too slowly for the close

- **Found by** a model-made test of key rotation on real processes.
- **Showed:** a viewer's key was removed, or its token expired while the phone's clock was behind. Its edge was killed 0.4 s before zero. On a round trip of 250 ms, 24 of 24 timely votes were answered `closed` after 6.5 to 7 s.
- **Cause:** a refused WebSocket gives no reason, and the web client asked over HTTP only after six attempts. An attempt that asks first takes twice as long, so the first six are blind.
- **Fix:** a viewer that can renew asks the edge that has refused a blind dial, beside its next attempts. One such request is open at a time, and none follows an answer that the token is good or the edge is full.
  The same votes then counted after 2.5 to 2.9 s.
  One edge's 401 may be its own fault, and the page's renewal waits for a new link for good. So blind attempts do not wait for that renewal, and a socket that opens with the token ends it.
- **Not chosen:** fewer blind attempts, which would slow down every valid token that meets two dead edges. An edge that asks for a token when it lapses would not reach a viewer that is between edges.
- **Test:** `tests/web/dead-tokens.test.js`, on mocked sockets and timers.
- **Cost:** up to six more HTTP requests from a viewer between two connections, each after a refused socket. Dials that hang, as at a full proxy, bring none.
- **On slow paths** that took about ten round trips and the app's renewal, where the promise allows for five: 3.5 to 5.2 s on round trips of 0.35 to 0.55 s. So a voter whose handshakes take over 0.6 s asks beside its first dial,
  and a new token replaces the attempts that show the old one. At 0.55 s the vote is then answered within 3.5 s. Asking at once on every path would double the handshakes when an edge dies.
- **What is left:** hosts still make six blind attempts.
