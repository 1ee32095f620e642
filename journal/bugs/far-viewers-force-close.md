# Distant viewers forced a close

- **Found by** a model-made check of clients' records.
- **Showed:** with 250 ms segments and a round trip of 300 ms, a close was 61 s late and `forced`.
- **Cause:** each look found one segment in flight, and an equal count of unacknowledged bytes passed for a stuck socket.
- **Fix:** that count is no longer used. See [hearing-the-voters.md](../hearing-the-voters.md).
- **Test:** `Voters.FarAwayDelayNothing`.
- **Cost:** a round trip of over 0.75 s, for most voters, makes a close late by the excess.
