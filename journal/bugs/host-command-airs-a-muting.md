# An app aired the end of a bar in the next battle

- **Found by** a model-made test of the clients.
- **Showed:** 0.6 s of a muting from `duelcast host`, 5 times of 5.
- **Cause:** the rule was left to each client. The command lacked it, and the JavaScript client missed a lifting just before the end.
- **Fix:** the edge starts a feed that comes from another battle as after a lifting, unless it was being copied there. Both clients keep the time of her last bar too, for edges of 0.11.0. See [A bar belongs to the device](../bars-outlast-battles.md).
- **Test:** stage: `Bars/Lifting.KeepsAnAppsBarredTimeOutOfTheNextBattle`, and `tests/web/feed.test.js`.
