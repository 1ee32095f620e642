# Chunks in pieces

## The problem

A machine's link takes most of a core at the peak. `machines.sent_by_kind` says what the mean machine sends, in Mbit/s:

| | Chunks' copies | Segments | Cuts | Feeds | Logs | Votes and lanes |
|---|---|---|---|---|---|---|
| Five namespaces with 140 small battles each, calm | 41.6 | 0.3 | 0 | 0 | 3.7 | 0.3 |
| A quarter of the peak on 64 machines that lost 1.2 cores each to other tenants | 49 | 56 | 38 | 11 | | |

Cuts and feeds cross only once a shard has left its home, and by the model half of those segments are for viewers who were handed on. In a healthy fleet the two spare copies of each chunk are about half of all bytes.

## The options

| Option | Copies | Outcome |
|---|---|---|
| One spare copy | 1 | A cell of five would lose chunks with two members |
| The heir gets the chunk, and the others thirds | 2 | No gain |
| Three thirds and their sum | 4/3 | A leader that restarts must fetch whole chunks, and every member must then do the same, since none knows what it had held |
| **Five pieces, of which any three will do** | 4/3 | Chosen. Each member has one piece that is its own, so it always knows its share. The dearest piece is the usual leader's, and so is seldom made |

A cell of three gains nothing, since two halves are one copy.

A chunk is safe once all four others have their pieces, or two have the whole. The leader takes the second way if a member is out of reach, or answers much later than the others.
It does not when all are slow, or a full link would get more to carry.

## What it costs

- A new leader holds only pieces. It asks two members for theirs before its first cut, and so does a member that serves a mixer without leading.
- Every chunk waits for the slowest of four members, where it waited for two, though for 50 ms at most.
- While one member is down the leader sends 2 1/3 copies, and while one lags up to 2 2/3.

Two fault stories of the simulator depend on the stage's timing, so each was played many times both ways.

| | Whole copies | Pieces, as first built |
|---|---|---|
| `StolenCores.MakeIdleEdgesHandOn…`: plays with late bridges, of 40 | 5 | 3 |
| `BusyMixers.HealAfter…`: the mixers' use afterwards over before, the mean and the worst of 12 seeds | 1.18, 1.25 | 1.14, 1.31 |

So pieces were no worse on the whole, but both stories failed with their own seeds. That showed a weakness: a member behind a narrow link keeps answering, so it did not count as lagging, and every chunk of the cell waited for it for up to 250 ms.
Such a member is now passed over too, and fetches its pieces when its link has room. Both stories then passed. The many plays were not repeated, and the first story's late bridges remain a known bug.

## What it gained

The five namespaces again, with 500 ms segments, on four busy cores. Each is one run, and both passed.

| | Chunks' copies, Mbit/s out | The link, Mbit/s both ways | Packets a second | The stage's CPU | Camera to screen, p99 |
|---|---|---|---|---|---|
| Whole copies | 41.6 | 94.8 | 5,444 | 8.2 s | 1.46 s |
| Pieces | 28.7 | 68.2 | 5,387 | 9.0 s | 1.50 s |

So small battles send 0.72 as much. Pieces travel with the log's entries, and add no packets. Together with [fewer renditions](even-machines.md), the model gives a healthy fleet at the peak about 0.7.
Packets did not fall, and lone packets cost these machines more than bytes do.

0.10.0 and 2765e713 later took turns in namespaces, with `peak.toml` cut to 21 s and 500 ms segments. All runs passed. These are the mean machine's link, both ways.

| | 0.10.0, Mbit/s | 0.11.0 | Bytes | Packets |
|---|---|---|---|---|
| The peak's mix: 12,000 viewers on six machines. The first run was ab1f702e | 18.2, 18.1, 18.2 | 12.4, 12.5, 12.5 | **0.68** | 1.00 |
| 328 battles and 6,400 viewers on five | 46.9 | 33.7 | **0.72** | 1.04 |

On 64 machines, `peak-machines.toml` at 0.24 gave 223 Mbit/s and 12,633 packets a second with 0.10.0, and 148 and 11,286 with 8c331768. That is 0.66 of the bytes, in one run each on different machines.
No kind of message has much over a fifth of the 3,500 writes a second: pings have 714, votes 694, logs 489 and lanes 408.

`peak-faults.toml` at 0.0004 with cells of five passed its one run. Taps that a fault hit took 1.04 s, and 0.09% of the segments were bridges. A failover at full bitrates has not been timed.
