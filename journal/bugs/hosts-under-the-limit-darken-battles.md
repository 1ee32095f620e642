# Hosts just under the slow host's limit kept their battle dark

- **Found by** a model-made test of the fix for slow hosts, on real processes.
- **Showed:** two hosts' chunks each took 0.7 of a core. On a mixer with one thread their battle got 0 of 56 pictures, and another 7.
- **Cause:** each seat was allowed a whole core, whatever the mixer had.
- **Fix:** see [the decision](../slow-hosts.md#just-under-the-limit). The same script then gave 56 and 59 pictures.
- **Tests:** `Pace.BlamesChunksFarDearerThanTheyLookOnlyOnABusyMixer`.
