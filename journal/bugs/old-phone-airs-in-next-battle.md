# A phone that the host had left goes on air in the next battle

**Still open.** It was found too late for an attempt.

- **Found by** a model-made test of the pages' fixes.
- **Showed:** one phone loses its network. The host goes live on another, and later stops. Once the next battle has begun, the first phone's network returns, and its camera goes on air.
- **Cause:** a feed's rank lives in one battle's seat, which is vacated at the end. The resume is answered `ended`, and the next battle's empty seat takes any feed.
- **Untried:** keep each host's highest `since` past the end, and answer a lower one `displaced` before `ended`.
- **Test:** `tests/bugs/pages/old-phone-airs-in-next-battle.mjs` is expected to fail.
