# At the default bitrates an edge never noticed that its link was too small

- **Found by** a model-made test of the system's limits. A policer halved the link to 320 viewers of 300 kbit/s, and none of the 160 who fitted stayed live.
- **Cause:** losses were counted only when a connection's next segment went. With segments of several packets TCP backs off, so the connections that suffered sent none, and resent only 13% of all packets.
- **Fix:** each picture that a run misses behind a resent packet counts as lost whole. Lateness alone still does not count, [as a lag would then end runs](../short-links.md#what-failed). In the same play 134 and 146 stayed live, with two forms of that rule.
- **Not fixed:** a shaper on the edge's own machine causes hardly any resends, and is still missed.
- **Test:** `SharedLinks.AreNoticedThoughTcpBacksOffAndResendsLittle`.
