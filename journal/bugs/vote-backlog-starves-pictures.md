# A backlog of votes on two connections holds pictures back

**Still open.**

- **Found by** the simulator, at seeds 9203282 and 9205202 of 283b043.
- **Shows:** tens of seconds after an outage, a viewer is sent a bridge that no fault explains. Its open votes do not get fewer.
- **Cause:** late answers make the viewer send its votes on a second connection. Each connection then answers at the whole rate that segments leave over, and the one with the picture pays for both. So pictures fall behind by about 2% until one is too old.
- **Tried:** once a picture is nearly too old, taking the time that it lost from the small messages' share. That cured segments of 250 ms in 3 of 3 runs. With segments of 1 s it only put the bridge off by 6 s, so it was left out. Stopping the first connection's answers is unsafe, since the second may answer nothing.
- **Untried:** closing the second connection when the first one answers too.
- **Test:** `HardPaths.ABacklogOfVotesOnTwoConnectionsCostsNoPicture` is expected to fail.
