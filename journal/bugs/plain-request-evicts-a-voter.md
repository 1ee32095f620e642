# At a full edge, a plain request evicted a voter's socket

- **Found by** a model-made review of the journal's leads. Clients ask for `/v1/watch` over plain HTTP to learn why a socket was refused.
- **Cause:** the edge freed a place before it looked whether the request was a handshake. It also counted a bulk socket's mark after that socket had got a place within the limit, and so let viewers take the platform's places.
- **Fix:** only a handshake frees a place, and viewers' places are counted by themselves.
- **Test:** `AFullEdge.EvictsNoSocketForARequestThatIsNoHandshake`. The marks have none.
