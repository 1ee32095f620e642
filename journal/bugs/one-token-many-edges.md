# One token voted at the full rate on every edge

**Found by** a model-made review.

**How it showed.** By reading: with enough edges and time, one viewer's token could fill the tally and have a battle capped. In the simulator, 16 edges took all 48,000 of its votes in 2 minutes.

**Cause.** Each edge kept its limit alone, and the tally knows no tokens.

**Fix.** Edges pick one new vote ID in 128, by a hash under the ballot's secret key, and send it up the battle's tree of news. The shard's leader charges each once, and tells all watchers to hold back a token that is over twice an edge's rate.

Dropped: dividing the rate among the edges, which fails a viewer who takes a backlog to another edge; reporting only tokens that are in debt at an edge, which misses one that stays just under each limit; and
sampling under each edge's own key, which charges a resent backlog once for each edge.

**Test.** `OneToken.*`.

**Cost.** Links changed. A look-up for each new vote of a viewer, and 32 bytes to the leader for 128 of them, neither measured. Viewers who share one token now share one limit over the whole fleet.
A new leader starts every token afresh, and the first bursts at all edges pass before the news can stop them.
