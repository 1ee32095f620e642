# A resumed run got one picture, and then a bridge

- **Found by** `Story.AWaitForASwitchTurnsNoPictureIntoABridge`, in 1 reshuffle of 31.
- **Showed:** a run resumed with a picture of 1,499 ms. The next came as a bridge, with or without a tap.
- **Cause:** on a thin rung, the small messages that begin a run delay its second picture by a few milliseconds.
- **Fix:** a run's first picture must be 30 ms younger than the others.
- **Test:** `Story.AResumedRunBeginsWithNoPictureThatLeavesTheNextTooOld`.
- **Cost:** a run that resumes within those 30 ms loses that picture.
