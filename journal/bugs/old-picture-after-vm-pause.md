# After a VM's pause, an old picture passed for young

- **Found by** the simulator, at seed 9011625 of 0.4.0.
- **Showed:** a cut of 3.4 s was offered as 0.5 s old, which broke `bar_fresh`.
- **Cause:** a jump of the wall clock counts as a pause only with a second sign, and a blackout held that back.
- **Fix:** a head from before an unconfirmed jump is not current. Subscriptions that were confirmed earlier still rely on the second sign.
- **Test:** `BridgeRenditions.AHeadFromBeforeAnUnconfirmedPauseIsNotCurrent`, which fails without the fix.
- **Cost:** after a forward step of the clock, a new subscription waits for the next cut.

## A mixer's cuts, and shorter pauses

- **Found by** seed 22000932, and by a model-made test of a suspicion that it raised.
- **Showed:** a picture arrived 3.4 s after its cut, with a stale bar. In a lag of 0.3 s, pauses of under 1.5 s let pictures arrive 2.93 s old.
- **Causes:** a mixer that had been paused in a blackout answered a fetch from a cut that it had dated before the pause. And a jump of under 1.5 s never counted, though a picture may be 2.1 s old in a lag.
- **Fix:** after a jump, a mixer asks the stage for the cut again, also for a picture that it was making. Jumps count from 0.6 s on.
- **Tests:** `BridgeRenditions.NoPictureFromBeforeAMixersUnconfirmedPausePassesAsYoung` and `VmPause.InALagLetsNoOldPicturePassAsYoung`. Both fail without the fix.
- **Cost:** after a step of its wall clock, a mixer makes the pictures at hand twice. A forward step of 0.6 to 1.5 s that meets a broken session now passes for a pause, as longer ones did.
- **Not tried:** a pause of the stage's leader that no sign confirms.
