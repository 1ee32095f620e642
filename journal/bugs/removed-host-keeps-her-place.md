# A removed host kept a sender's place

- **Found by** a model-made test of the hosts' connectors.
- **Showed:** her stream for one battle was still taken 45 s after that battle's end.
- **Cause:** a refusal for a missing seat ended no sender, since she may be seated again.
- **Fix:** a stream for one battle ends once that battle has removed her or ended, whatever its refusal says.
- **Test:** `IngestRole.AStreamForOneBattleEndsWhenItsHostIsRemoved`.
- **Cost:** none.
