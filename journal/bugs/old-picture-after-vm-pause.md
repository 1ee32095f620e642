# After a VM's pause, an old picture passed for young

- **Found by** the simulator, at seed 9011625 of 0.4.0.
- **Showed:** a cut of 3.4 s was offered as 0.5 s old, which broke `bar_fresh`.
- **Cause:** a jump of the wall clock counts as a pause only with a second sign, and a blackout held that back.
- **Fix:** a head from before an unconfirmed jump is not current. Subscriptions that were confirmed earlier still rely on the second sign.
- **Test:** `BridgeRenditions.AHeadFromBeforeAnUnconfirmedPauseIsNotCurrent`, which fails without the fix.
- **Cost:** after a forward step of the clock, a new subscription waits for the next cut.
