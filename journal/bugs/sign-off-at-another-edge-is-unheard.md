# A voter who signed off at another edge stayed unheard

- **Found by** a model-made test of [visits](../visits.md), which had caused it.
- **Showed:** 10 of 10 HTTP voters were unheard, with no fault.
- **Cause:** the time of a visit's last use stayed on its edge's clock, so the roster compared two edges' clocks.
- **Fix:** it is converted to the battle's age, like an entry's other times.
- **Test:** `RosterCount.OrdersAVoteAndASignOffThoughTheirEdgesClocksDiffer`.
- **Cost:** none.
