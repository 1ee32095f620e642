# The whole peak, through faults

The brief's target is `peak-machines.toml`, unscaled, on at most 2,048 cores. [fleet-runs.md](fleet-runs.md) has the runs of earlier releases, none of which passed it.
Media is thin here, there is no TLS unless a row says so, and nearly all segments stay on loopback. Waits are p99.

## Questions that one machine cannot answer

1. On 62 machines, 203 of the unscaled top battle's taps broke `switch`. We blamed the client's late alarm, by reasoning only. Is that gone? One machine holds a twentieth of that battle, and never showed it.
2. A quarter of the peak failed there because three machines were short of CPU. Does [handing on](load-follows-capacity.md) cure that, on processors that really differ and links that really fill?
3. Does the [roster](roster.md) hold when 1.1 million viewers on 240 edges join one shard's battle at once?

All three need the top battle's audience, so 64 machines of 8 cores are the smallest fleet that answers them.
