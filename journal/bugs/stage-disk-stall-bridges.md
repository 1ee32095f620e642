# The benchmark's stall of the stage's disks broke `gapless`

- **Found by** `bench/run hiccups stage-disk-stall`.
- **Showed:** about 1,490 bridges that no fault explained, one for each viewer. The disks' use and the pictures were back at their level afterwards.
- **Cause:** the benchmark was wrong. It stalls the disks of all five stage members for 2 s, outside the scenario, so the generator knew of no fault. A cut that waits that long for its commit is too old to show,
  and `gapless` allows a bridge after a fault that touched the viewer. The simulator has always recorded the same strike as an outage of the stage.
- **Fix:** the script tells the generator of an outage of those 2 s. The load, the strike and the checks are unchanged.
- **Test:** that benchmark. It failed with 1,488 bridges just before, and then passed seven runs of eight, on four shared cores. The other had 77 further bridges outside the outage. Their likely cause is [another bug](gift-lists-hold-up-cuts.md).
- **Cost:** what an outage excuses is not judged in those 2 s and the 5 s after. The way back to live still is.
- **Rejected:** showing the late cut as a picture. The age of 1.5 s is what keeps `bar_fresh` without any knowledge of why a cut is late.
