# One dead proxy cost the commands a turn for every edge

- **Found by** a model-made test of the clients and connectors.
- **Showed:** two proxies share a name, as the manual advises, and one's machine dies. With eight edges `watch` was dark for 7 to 9 s, and `vote` took 9.7 s, which outlasts the grace.
- **Cause:** each edge's URL kept its own order of the name's addresses, so each tried the dead one first.
- **Fix:** an address at which no connection came about is passed over by all URLs that were about to use it. Both now take under 1.5 s, with 8 and with 16 edges.
- **Test:** `tests/bugs/clients/dead-proxy-holds-commands.mjs`.
- **Cost:** none seen.
- **Not taken:** one order for all, moved on by any failure. If a zone takes a proxy and an edge with it, the client could then alternate between the dead edge and the dead proxy for ever.
- **A false alarm of the case:** the host was later off the air for 2.2 to 2.7 s in about one play of 40, and a mark hid that. The proxy's access log showed the cause. The rig repeated the recipe's upstreams for all eight edges, but not its locations, so six edges answered 503 through either proxy.
  A host whose round began with four of those took that long to find a way. The rig now repeats both, and the mark is gone. Before, 5 of 159 plays lost the air. After, none of 120 did.
