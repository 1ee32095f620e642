# The example's audience arrived in a lobby

- **Found by** the script of an earlier bug, which reads the countdown of round 2's first segment.
- **Showed:** that countdown was 0.
- **Cause:** to survive a drain, the example had begun to create each round early with a lobby, and to start it after the last one's end. No voting time was lost, but viewers could come before the start.
- **Fix:** a named ID now survives a drain, so the example creates each round once the last has ended, as it used to.
- **Test:** that script. The project's own cases of the example do not read that countdown.
- **Cost:** none.
