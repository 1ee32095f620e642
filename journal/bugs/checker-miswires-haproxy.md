# The checker gave HAProxy empty backends

- **Found by** two model-made tests, of the core and of the connectors.
- **Showed:** the case `haproxy` broke two timed checks. 17 reads of gifts failed with no fault near, and a viewer had no picture for 6.5 s. We had suspected the recipe's new rate of dials, wrongly.
- **Cause:** the checker repeats the recipe's block `backend edge0` for each edge. That line had gained a comment, so the pattern missed the block, and five of six backends had no server.
- **Fix:** the pattern takes the whole line. The product and the recipe are unchanged.
- **Test:** seeds 1 and 22004 of that case failed before, and pass. CI does not play it.
- **Cost:** none.
