# A check believed a stepped clock's date for a close

- **Found by** the simulator, at seed 8001977 of 0.4.0.
- **Showed:** a close that came in time was reported as late.
- **Cause:** the leader's clock was an hour ahead and nobody watched the battle, so the check had only `closed_ms` to go by.
- **Fix:** the simulator records no date for a close that is dated after its final was read. The clients' signs of the close are judged as before.
- **Test:** `SteppedClock.MakesNoCloseLookLate`, which fails without the fix.
- **Cost:** none in the product.
