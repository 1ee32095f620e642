# A lossy edge sometimes keeps its viewers too long

**Open.**

- **Found by** looping `tests/bugs/clients/lossy-machine-keeps-its-work.mjs` on slowed cores, in a search for cases that fail now and then.
- **Showed:** viewers missed 1.6 to 2.7% of their pictures, where 1.5% is allowed, in 5 of 147 runs. Up to seven ran at once, mostly beside all other checks.
- **Cause:** three failures were traced as far as the viewers' gaps. In one, six viewers were still on the lossy edge 10 s after the loss began. In one, newcomers went to that edge 20 s in. In the third, all viewers of the sound edge lacked 0.9 s at once, which may have been the machine.
  An edge [gives way](lossy-machine-keeps-its-work.md) only while its links keep coming back, and that evidence comes by chance. Why it was missing in these runs is not known.
- **No fix was tried.** Several earlier changes to that rule made other cases worse, and a failure this rare takes hundreds of runs to measure.
- **Test:** that case, unchanged. It is not marked as a known bug, so it fails the checks when this one shows.
- **Tried and undone:** marking it as a known bug for misses under 3%. A model-made review found that this eased the check. With one earlier fix removed, 8 of 16 runs then failed in place of 12, and with the other 6 in place of 7.
