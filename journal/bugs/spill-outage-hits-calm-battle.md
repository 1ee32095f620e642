# A further cell's outage stopped a battle that had no lane there

**Found by** a model-made test of the way of a vote.

**How it showed.** A cell lost its majority a second after a battle had spilled to it. A calm battle of the same shard got `retry` for a minute at one edge, and closed 41 s late.

**Cause.** A batch is answered whole. Until an edge has heard of the spill, the spilled battle's votes share batches with others, and one such batch waited 64 s for the dead cell and stalled the shared line.

**Fix.** A lane waits a second for the forwarded part of a shared batch, and then answers `retry` for it. While such a part is overdue, later ones get `retry` at once.
Handing them all back at once would have brought `retry` to every ordinary spill. The limit on votes that wait at a forwarder is now for each cell, so that a dead one cannot use it up for the others.

**Tests.** `Forwarding.*`.

**Cost.** If a further cell takes over a second, votes that were sent before their edge heard of the spill get `retry`.
