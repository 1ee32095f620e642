# A viewer whose socket was open before its Join was in no count

- **Found by** a model-made test of the timed close.
- **Showed:** a socket showed its visit and idled for a second, as the JavaScript client's does after `leave()`. Its later Join was answered, its timely votes were cut off, and the result was `exact` with 0 unheard.
- **Cause:** whether a visit counts was decided beside `Visit`'s table, and only when the visit began. The idle socket had begun it uncounted.
- **Fix:** the table sets the count, and every entry applies its event. See [the decision](../names-and-counts.md).
- **Test:** sim: `OfferedVotes.*`.
