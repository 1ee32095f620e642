# A new connection lost to a closed one

- **Found by** a model-made test of the hosts' connectors.
- **Showed:** after a stage's clock had been ahead, each dial that was slower to its first picture was displaced.
- **Cause:** a device ranks by its ticket less its wait, and tickets all but stand still until the clock has caught up.
- **Fix:** while tickets are ahead of the clock and nobody feeds her seat, a wait of under 15 s counts as none.
- **Test:** `Feeds.ADeviceThatWaitedALittleOutranksAGoneOneThoughTheStagesClockWasAhead`.
- **Cost:** none.

Letting such tickets go on at the clock's pace lost on paper. They would stay ahead for good, and hosts carry them to other shards.
