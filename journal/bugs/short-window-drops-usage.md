# A battle's last usage was dropped

- **Found by** a model-made test of records, on real processes.
- **Showed:** with `cut_window_s = 5`, up to 17 of 60 battles lacked their last segments.
- **Cause:** the result was stored one window after the end, and edges reported only every 5 s.
- **Fix:** an edge reports at once when a battle has ended. The result is stored no sooner than 3 s after the end, or after a new leader has begun.
- **Tests:** `Usage/UsageAtTheEnd.*`, which were seen to fail without either half of the fix. The first tests, `UsageUnderFaults.*`, passed without them.
- **Cost:** a result can be stored up to 3 s later.
