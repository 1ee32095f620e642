# A bridge came too young

- **Found by** the simulator, at seed 9005232 of 0.4.0.
- **Showed:** a bridge arrived 976 ms after its cut, which broke `gapless`.
- **Cause:** after a slow clock question, ages err on the old side. That is safe for pictures, but it also passed as proof of a bridge's age.
- **Fix:** bridges take the young end of the estimate.
- **Test:** `BridgeRenditions.ASlowClockQuestionMakesNoBridgeLookOlder`. Without the fix, bridges look 404 ms too old.
- **Cost:** a bridge may wait longer by the doubt in that estimate. Not measured.
