# A new visit on an old second connection was in no roster

- **Found by** a model-made review of the visits, and then shown by a test.
- **Showed:** a voter who had fallen silent was missing from `unheard_voters`, which was 0.
- **Cause:** a client says Leave only on its first connection. Its second kept the seat of the ended visit, so the next visit began no run there.
- **Fix:** a socket that shows another visit gives up the seats that it had as a second connection.
- **Test:** `AVisit.DoesNotClearTheNextThatTakesOverItsSecondConnection`.
- **Cost:** none.
