# How long a client waits for its edge

## The problem

A client left its edge after a segment duration + 300 ms of silence. A nearly healthy run of 144,000 viewers on 40 small
machines made 17,666 such moves, and with 80 ms and 1% loss 64,000 viewers made 35,221. Each costs a handshake, a token check
and often a cold subscription, so a starved run did not recover.

## Options

| Option | Verdict |
|---|---|
| A longer fixed margin | Not tried. Every real failure would pay for it |
| Keep the old connection while the next opens | Not built. It waits just as long as the handshake takes, and so does adding the last handshake's time, with no second socket |
| Longer patience after signs of lateness, doubling up to 1.7 s | It broke `bar_fresh` in 3 of 3,000 simulated seeds: each wait for a dead edge adds to the viewer's lag |
| The same, up to 1.1 s | Chosen. Seeds 1 to 6,000 pass |

With 1 s segments that leaves no extension at all. A client whose own process was paused also gives its input 150 ms to come
in, since on one machine the edge may have been paused with it.

## Moves for silence

40,000 viewers for 20 s on loopback, one run each, on a machine at a load average of about 40, and about 20 for the last column:

| Disturbance | Fixed | Up to 1.7 s | Up to 1.1 s |
|---|---|---|---|
| All processes paused three times for 450 ms | 6,052 | 7 | 19 |
| All edges paused six times for 450 ms | 112,618 | 23,335 | 35,445 |
| Everything on 2 cores for 6 s | 16,835 | 265 | 275 |

The first long pause of an edge still moves the viewers whose segments were due in it. The starved run broke `bar_fresh`
under every rule, and the paused edges did under the first two: viewers fall behind faster than the bitrate cap lets them catch up.

The price shows in `peak-faults.toml` at 0.002: `fault_hit` was 1.37 s in one run, where the baseline's was 1.09 s. Seeds 1 to
20,000 pass.
