# A proxy's death passed for its viewers' goodbyes

- **Found by** a model-made test of the new close.
- **Showed:** with one name for each edge, nginx was killed before zero, and the result was `exact` with 170 of 240. Once, the close also came between the first pongs and the resent votes.
- **Cause:** an edge guessed at a proxy only from a path or a shared `url`. And a client need not send its open votes as soon as it is connected.
- **Fix:** any `url` but the edge's own address and port may be a proxy's. After the last awaited voter is back, the close waits 1.3 s more.
- **Test:** `tests/bugs/votes/proxy-per-edge-dies.py`, `Voters.WhoAreBackGetTheTimeForOneResend`.
- **Cost:** at an edge with a name of its own, a viewer whose stream ends without a close frame counts as silent.
