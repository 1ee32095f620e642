# A bridge came too young

- **Found by** the simulator, at seed 9005232 of 0.4.0.
- **Showed:** a bridge arrived 976 ms after its cut, which broke `gapless`.
- **Cause:** after a slow clock question, ages err on the old side. That is safe for pictures, but it also passed as proof of a bridge's age.
- **Fix:** bridges take the young end of the estimate.
- **Test:** `BridgeRenditions.ASlowClockQuestionMakesNoBridgeLookOlder`. Without the fix, bridges look 404 ms too old.
- **Cost:** a bridge may wait longer by the doubt in that estimate. Not measured.

## After an idle peer's pause

- **Found by** seed 9500266 of b269d31, with a bridge 785 ms after its cut.
- **Cause:** a stage member's VM paused for 1.6 s while its link to a mixer was idle, and a step of its wall clock hid that. When the mixer turned to it, the first cut seemed to have waited that long.
- **Fix:** before a node asks an idle peer for anything with an age, it reads that peer's clock again.
- **Test:** `TwoClocks.SuchAPauseMisplacesNoneOfAnIdlePeerThatIsMetAgain`.
- **Cost:** two small messages with such a request, at most twice a second for each peer.
