# An outage that begins between two battles keeps the pages dark for 20 s more

- **Found by** a model-made test of the fix for `next-battle-dark-after-outage`.
- **Showed:** a page waited for the next battle, which began during an outage of 50 s. The player's picture took 22.1 s, and a host's feed 22.5 s. The limit is 7.
- **Cause:** `Edges.get` gave up and repeated its requests, until those that still dialled held all six of the origin's slots. Only the connection's requests had been moved aside.
- **Fix:** once one of its requests has hung, the next waits for a probe in the other slots. If that hangs too, a scout goes out. Picture and feed then took about 1 s.
- **Tests:** `tests/bugs/pages/dark-between-battles.mjs` and `host-dark-between-battles.mjs`.
- **Cost:** one more round trip after a request has hung, and a WebSocket every 8 s while a request waits in an outage.
