# The benchmark's stall of the stage's disks breaks `gapless` (open)

- **Found by** `bench/run hiccups stage-disk-stall`.
- **Showed:** 1,490 bridges that no fault explains. The disks' use and the pictures are back at their level afterwards.
- **Cause,** from reading the script: it stalls the disks of all five stage members for 2 s, outside the scenario, so the generator knows of no fault. A cut that waits that long for its commit is too old to show. The simulator records the same strike as an outage of the stage, and passes.
- **Not done:** a scenario has no event for a stalled disk, and the check is unchanged.
