# The platform's idle sockets shut voters out of a full edge

- **Found by** a model-made review of [the fix for full edges](full-doors-without-a-loss.md). A model-made test then showed it on real processes.
- **Showed:** 32 back ends each opened a bulk socket at three full edges. Five new viewers' timely votes were `closed`, and the other host won with 0 unheard.
- **Cause:** a viewer's socket was refused once sockets of any kind held 32 extra places, and the platform's stay for good.
- **Fix:** each kind may hold 32, and both together 48, so each always has 16.
- **Test:** `AFullEdge.KeepsAPlaceForAVoterBesideThePlatformsSockets`.
- **Cost:** a full edge refuses the platform's 33rd further socket, where it took 48. Gifts over HTTP still get in.
