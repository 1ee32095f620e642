# The peak's CPU: mostly cold memory and the kernel

## The problem

At 500 ms, thin `peak.toml` carried 1.02 times 0.8.0's viewers a core, where 1.15 was the aim. A profile of all roles at 0.002 and 250 ms, on four cores, gave these shares.

| Part | Of all CPU | Where it goes |
|---|---|---|
| Edges | 44% | Sends 59%, of which over half is the viewer's TCP on loopback. `TCP_INFO` 10%. Own code 18%, and no function of it over 1.5% |
| The generator | 23% | Epoll 20%, reads 16%, sends 16%, own code 31% |
| Mixers | 20% | The scenario's fixed price 64%, the allocator 5% |
| Stage and tally | 13% | Wake-ups, syncs and messages |

Nearly every hot instruction of our own that we looked up was the first load of something that had left the cache.

## What each change gained

Whole runs differed by up to 8% with the neighbours' load, which is more than any of these gains. So each figure is samples over those of the edges' `send`, which none of the changes touches.
Each row adds to the one above, and has two runs of 20 s at 0.0016, without the finale.

| Change | All nodes | The generator |
|---|---|---|
| None | 3.41, 3.44 | 0.93, 0.91 |
| More is loaded ahead, and a timer finds its list without a search | 3.43, 3.38 | 0.90, 0.87 |
| The generator gets huge pages and keeps freed memory, as nodes did already | 3.41, 3.42 | 0.85, 0.83 |
| A thread first reuses the small blocks that it has just deleted | 3.29, 3.32 | 0.82, 0.86 |

So nodes save 3.5%, nearly all by the warm blocks, and the generator 9%. In nodes, loading ahead is within the noise. The allocator's share of a mixer fell from 6% to 3%.

| Also tried or weighed | Outcome |
|---|---|
| No `TCP_INFO` at all, by a preloaded stub, for an upper bound | Sends rose from 50% of an edge to 58%, since they then load the socket themselves. That leaves about 2%, for blind pacing. One run each, and both had too little CPU and failed |
| Thin viewers report every 32 segments at 250 ms, and not every 16 | Not built. By the profile it saves 1.5% of an edge and 4% of the generator, and a slow reader is seen later |
| The generator reads sockets when a segment is due, without epoll | Not built. It would take 6% off an edge on loopback, but no real edge would gain, and arrivals would be timed less exactly |
| Load runs hook two of their three nftables chains in only during a cut | Built, and not timed |

## Where it stands

Three runs of each in turn, on 32 quiet cores, with the numbers of nodes fixed. Thin runs are at 0.01, and full ones at 0.001. A thin and a full run went at the same time, on cores of their own.

| Viewers a core | Before | After | Ratio | Aim |
|---|---|---|---|---|
| Thin at 500 ms: 0.8.0, and cc6013fc | 11,652, 11,980, 12,433 | 12,020, 12,588, 12,499 | **1.03, 1.05, 1.01** | 1.15 |
| Full with TLS, likewise | 1,146, 1,189, 1,222 | 1,552, 1,664, 1,688 | 1.35, 1.40, 1.38 | 1.35 |
| Thin in cc6013fc: 500 ms, and 250 | 11,583, 12,595, 12,824 | 7,646, 8,126, 7,981 | **0.66, 0.65, 0.62** | 0.68 |
| Full, likewise | 2,500, 2,843, 2,876 | 2,425, 2,544, 2,495 | 0.97, **0.89, 0.87** | 0.9 |

All passed but 0.8.0's with TLS, whose generator has [a known flaw](tls-records.md#the-reviews-runs).

**Three of the four miss their aim.** A further thin segment costs an edge about 18 µs here. Three quarters of that are the kernel's, and a bare send to a network card took 7 to 10 µs in an earlier study.
To reach 1.15, edges would have to shed about two thirds of all that they do outside the kernel. And while each segment takes a send of its own, halving the segments' length nearly doubles the edges' work.

## Wrong guesses

- That the edge's profile would show something large. Its four hottest functions together had under 5%.
- That `perf record -p` would do. It made each switch of tasks so dear that those seemed a sixth of a cell's time. Sampling by core does not.
