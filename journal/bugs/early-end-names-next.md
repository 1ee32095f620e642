# A run that ended early sent its viewer on to the next battle

- **Found by** a model-made reading of the edge, and then shown in the simulator with a removed host's view.
- **Showed:** RunEnded named `next` with any code, and clients follow it. So a viewer who fell out of the window would leave a running battle.
- **Cause:** the edge did not ask whether the battle was over.
- **Fix:** it names `next` only then, which cures released clients too.
- **Test:** `Door.ARunThatEndsBeforeItsBattleNamesNoNextOne`.
- **Cost:** none.
