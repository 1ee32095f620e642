# No run of the whole peak has passed (open)

- **Found by** [runs on many machines](../whole-peak.md), which [the manual](../../docs/scaling.md#runs) lists.
- **Showed:** every run of a quarter of the peak failed, as did those with TLS and real bitrates on 16 machines. On 32 cores, `peak-machines.toml` at 0.01 failed one run of three.
- **Cause:** in part machines that lost their cores, and links that carried too little. `StolenCores.*` plays both in the simulator. The failure at 0.01 was never traced.
- **No test shows it,** since these runs need many machines, or one large machine to themselves. None of that size was made for 0.10.0.
- **Tried for 0.10.0:** `DUELCAST_MACHINES=250` with `Growth.LinksPings*`, which took 14 minutes and failed. For a battle that is watched on every edge, the busiest machine has 8,431 packets a second, against 5,491 with 32 machines. The mean machine's stay level.
  A relay's links grow 1.45 times, which is now within the limit of 1.5. No fix was tried.
  Three runs of `peak-machines.toml` at 0.001, with 25 nodes and the generator on two cores, gave no verdict. In one a part of the generator hung, and two never seated their viewers. Two cores are probably too few.
- **Not tried:** [the finales in 5,000 battles](../calls-at-ten-times.md#what-is-left), whose answers take 0.4 s.
