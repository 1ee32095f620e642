# A clock step hid a VM's pause, and an old picture was sent

- **Found by** simulator seed 102.
- **Showed:** a viewer who resumed got a picture that was 3.5 s old, which broke `bar_fresh`.
- **Cause:** the edge's VM was paused for 2.2 s, and its wall clock was set an hour back meanwhile. Only a small jump ahead counts as a pause, so a cached picture seemed 1.3 s old.
- **Fix:** a picture that was stored before any jump of the wall clock of 1.5 s or more is fetched again, with its age.
- **Test:** seed 102 of `Seeds.KeepEveryPromiseAndRecover` failed without the fix and passed with it, but any change of timing reshuffles that. A plain story of a pause with a step passed without the fix too, and was left out.
- **Cost:** a step of the wall clock makes a node fetch the pictures that it has yet to send once more.
- **Left:** a mixer's cached cuts have no such rule.
