# The capacity model

## The problem

`duelcast fleet` planned by round figures, such as 20 renditions a battle and 14,400 viewers an edge. None knew the segments' length.
At 250 ms, that many viewers need more than an edge's whole core. The manual had a table of one run's cores, which predicted nothing else.

## The choice

One function, `needs_of`, gives each role's cores and the bytes between machines. The planner calls it, and a test holds it against the runs.

| Option | For the quarter of the peak |
|---|---|
| Cores in step with viewers | 39 µs a second for each of the top battle's viewers, but 45 for the peak's. It gives nothing for mixers, which take 0.15 cores in one and 30 in the other |
| 20 renditions a battle | 192,000, where the mixers had 216,000. But 20 for the top battle, which has 296 |
| **Renditions from each battle's audience and the viewers' tastes, and again for each edge and machine** | 200,000, and 296 |

The costs are fitted by hand to eight spans of five runs in [whole-peak.md](whole-peak.md), all with 500 ms segments and synthetic frames. Bytes leave out TCP's and IP's headers, and what went to the players.
Each figure is the model's over the measured one.

| Run | Machines | Edge | Relay | Mixer | Stage | Tally | All cores | Links |
|---|---|---|---|---|---|---|---|---|
| A 20th of the peak, 61b0a33a | 14 | 0.98 | 0.99 | 0.96 | 1.05 | 0.95 | 0.98 | 1.01 |
| Its finale | | 0.97 | 0.84 | 0.94 | 0.90 | 1.05 | 0.95 | 0.85 |
| A quarter, 61b0a33a | 62 | 0.98 | 1.01 | 1.03 | 0.97 | 1.06 | 0.99 | 0.97 |
| Its finale | | 0.96 | 0.84 | 1.00 | 0.88 | 0.94 | 0.95 | 0.94 |
| The top battle, fa3e8f1d | 62 | 1.00 | 0.99 | 1.13 | 0.98 | 0.79 | 0.99 | 1.10 |
| Its finale | | 1.02 | 0.70 | 0.89 | 0.82 | 0.98 | 1.00 | 1.01 |
| TLS at full bitrates, dfaf50a6 | 16 | 1.10 | 1.84 | 1.13 | 0.99 | 1.26 | 1.12 | 0.94 |
| The same on more edges, 61b0a33a | 16 | 0.90 | 0.66 | 0.79 | 0.98 | 1.47 | 0.90 | 0.91 |
| **The whole peak, f960726f** | 254 | 0.88 | 0.78 | 0.97 | 0.89 | 0.86 | 0.89 | 0.86 |
| Its finale | | 0.87 | 0.71 | 0.96 | 0.86 | 0.88 | 0.88 | 0.88 |

The whole peak came after the fit, so it is the only test of it. Its machines lost twice as much to other tenants. Roles that take a few percent of the cores are off by more than 15% in places.

## What failed

- The first fit was 17 to 29% low on the links of 14 machines. Only ten of them had a stage member, and a feed crosses about three times more from the others.
- It was 25% low for the stage at full bitrates. We had put too much on each chunk, and too little on each byte.
- No run parts an edge's cost for a plain byte from that for a send. That figure is a guess at half of TLS's.

## The second fit

The model was 18% low for 0.10.0's quarter of the peak, and a quarter low for its edges. Two later runs agreed with that one, so the first fit's machines were probably faster. It also knew only one length of segment.
An edge took 49 µs a second for a viewer at 500 ms and 86 at 250, so a viewer now has a cost of its own beside its segments'.

| Run on 62 machines | Edge | Relay | Mixer | Stage | All cores | Links |
|---|---|---|---|---|---|---|
| A quarter, 0.10.0 | 1.01 | 0.96 | 1.04 | 0.85 | 1.00 | 0.89 |
| Its finale | 0.98 | 0.81 | 1.02 | 0.82 | 0.96 | 0.86 |
| The same, half seated | 1.01 | 1.41 | 1.14 | 0.57 | 1.01 | 1.13 |
| Half seated at 250 ms | 1.02 | 1.43 | 1.30 | 0.81 | 1.07 | 1.01 |
| A quarter on six edges, before its first vote | 1.00 | 0.94 | 0.90 | 1.13 | 1.00 | About 0.4 |
| The top battle on six edges | 0.97 | 1.07 | 0.73 | 0.69 | 0.96 | Not compared |
| Its finale | 1.02 | 0.90 | 0.73 | 0.69 | 1.02 | Not compared |
| TLS at full bitrates on 16 machines, dfaf50a6 | 1.05 | 1.87 | 1.16 | 1.00 | 1.10 | 0.94 |

**These are the spans that it was fitted to, so nothing has tested it yet.** No run at 250 ms seated everybody, and half seated is taken as half the battles. The tally's cores are a whole run's mean, or an idle tally's.
The runs on six edges lost 1.2 cores a machine to other tenants, and had handed half their shards on. The first fit's thin runs have left the test, as their edges took a quarter less.

## Runs that it was not fitted to

The model plans for the finale. So its cores for a machine's nodes stand beside the fleet's busiest second, and its Mbit/s beside the mean of what a machine sent. [The runs](whole-peak.md#before-the-release) came after the fit.

| Run | Stolen from the mean machine | Cores: model, measured | Mbit/s: model, measured |
|---|---|---|---|
| 0.24 at 500 ms | 0.34 | 3.1, 2.89 | 69, 72 |
| 0.24 at 500 ms | 0.95 | 3.1, 3.08 | 69, 109 |
| The whole peak at 500 ms | 0.51 | 3.2, 3.05 | 72, 84 |
| 0.15 at 250 ms | 0.30 | 3.1, 2.83 | 44, 48 |
| 0.15 at 250 ms | 1.02 | 3.1, 2.99 | 44, 74 |

Cores are within 10% in all five. Links are within 15% in three, and carry 1.6 to 1.7 times the estimate where the mean machine lost a core.
