# A reverted leader's entries were taken once it had been told

- **Found by** a model-made review of the log, by reading.
- **Showed:** in the simulator, a leader came back from a suspension and sent an entry. One member told it to start afresh. The other had put that entry aside, took it then, and was elected with it. After a real revert it could stand in the place of a committed one.
- **Cause:** what waits for a member's account of its time was let through by any pulse that left no doubt, and one with a new nonce leaves none.
- **Fix:** a new nonce counts as the old one's absence, so what has waited is dropped.
- **Tests:** `RevertedUnseen.WhatALeaderSentBeforeItWasToldIsNotTakenAfterwards` failed without the fix. No real VM was used.
